# A backlog goes at the pace of its round trips

## The problem

[Parked frontiers](parked-frontiers.md) cut a backlog's decodes, and on real processes the last alert came no sooner than with 0.5.0.

All runs here are single and unchecked. They had 30 turbines on `site`'s wiring and three edges of two cores, and shared six cores of a virtual machine with headquarters and the generator. The story was `backlog`'s minute, with little before or after it.
The generator encoded its backlog during the outage, by a throwaway patch. Otherwise it needs about as much processor time as the edges do to take that in.

Batch and Sparkplug gateways had caught up after 6 s, and line gateways after 16. Each of those sends 500 ms of its backlog and waits for the answer, so a minute is 120 round trips.
One takes 2 ms of work and two syncs of 1 ms, but they were 125 ms apart. While a message waited for a disk or another edge, nothing was in Go's queues, so the scheduler gave the processors to snapshots and reviews. Each of its hops then waited for their slices.

## Each change

| Change | Without | With |
|---|---|---|
| A backlog that gains on the clock has a processor reserved | Last alert 13.2 s, caught up 16.1 s. 0.5.0 had 12.3 and 11.0 | 9.9 and 10.0 s. A trial that reserved both for any old entry had 7.5 and 8.0 |
| A read that reaches live samples proves its times from its decoded cells | 59 to 68 ms for a minute of 20 sensors | 6 to 10 ms (`BenchmarkReadingABacklogThatHasCaughtUp`) |
| A feed keeps Follow notices for five minutes more | 26 reviews of silence, which read 21 M samples | None |
| The middle of a backlog is reported once a second | 64 reports in 3.2 s of virtual time | At most 6 |
| A batch's resend is in order for a parked frontier | 90 to 175 doubts of 20 s, for tasks that had waited | 63 of 15 s, in one run. The rest have another cause, which was not found |
| A backlog's entry moves only the parked frontier | | Not measured alone |
| A live change has no older part of a backlog carried, and a backlog among live samples is heard at its arrival | In the long story below, the median line gateway was 78 s behind after 21 s. 881 carries followed | 46 s behind, with other work in the build too. 800 carries, so the first of these shows its gain only in its test |

## Where it stands

| | Last alert | Caught up | Largest edge |
|---|--:|--:|--:|
| `backlog`'s rules, before | 13.2 s | 16.1 s | 1,320 MB |
| After | 8.5 s | 8.1 s | 1,561 MB |
| With the example rules, added at the outage's start: the trial's reserve alone | 36.2 s | 26.0 s | 2,626 MB |
| Added 29 s before it, with reports once a second, and other work on the live path | 19.4 s | 19.0 s | 1,956 MB |
| And with Follow notices kept. The disk's syncs took 27 ms for a while | 19.5 s | 27.0 s | 2,143 MB |

The goal of 6 s is missed. The cores are full: taking in, logging, feeds and tasks cost about 0.5 µs a sample, which is the roofline, but they have only two thirds of the edges' time.
Snapshots and the past have their least shares, and the collector a tenth.

## Wrong guesses

- The gate, and the disks. A message's wait at the gate fell from 26 ms to 2 as the other protocols finished, and the rest of its round trip stayed.
- That the last line gateways were bound by latency, and that the others should wait for them. With the reserve the cores are full to the end, so a fairer order would gain nothing.
- That a chain alone could prove its times. Samples just before it may show a clock's second run, and then the first few have a caveat (`TestNoProofReachesBackToTimesThatWereShownTwice`).
- Tasks that only doze could wait with the parked frontier too, until a `for` might run out. That was not built: their arithmetic would then be part of the intake.

## What is left

- **A line gateway that sends live data first** gets to its backlog only when a round trip takes under 100 ms. In `long-backlog` with an outage of 90 s, round trips took 70 to 90 ms, and some of those gateways had gained nothing after 21 s, and had not caught up after 45. Live alerts took 0.66 s at most, and an edge 2,044 MB.
- Its sensors' doubts are all dated again each second, under their lanes' locks. That was 6% of the edges' time.
- Once a round trip takes over half of its message's length, the reserve lapses, and reviews make it longer still.
- Each sliver of a backlog is a want for each alert that has it. The uplink goes through all of those for each piece, which was a tenth of the leader's time.
- A task that can't rest is reviewed with its whole warm-up. To spare it that, its stages would have to be copied where the source went quiet.
- Memory is mostly the log's 40 s, the last seconds of a backlog that feeds unpack at 88 bytes a sample, and tasks' queues.
