# What an open backlog costs

## The problem

A large run of `stages` had never caught up ([stages-and-overload](stages-and-overload.md)). The guess was that an open backlog makes the work that keeps it open.
Every run here shared a host that withheld 13 to 42% of its processors, so no time below is a result. Counts are exact, and processor seconds are rough.

Most runs had 15 turbines on three edges, with the blackout after 13 s of the story. Each fetch, review, look and late span was logged.

## The roofline

A calm farm of that size takes 0.85 cores. From the first edge's return until 100 s after the last gateway's, it would take 130 processor seconds, and the outage's samples 45 more at their live cost.

| Processor seconds, seed 2 | At first | With flat reads, and changes 1 and 2 | With sparse hearings, and changes 3 and 4 |
|---|--:|--:|--:|
| All | 455 | 370 | 294 |
| Fetches, with other edges' answers | 139 | 81 | 53 |
| Reviews and catch-ups, without those | 38 | 35 | 27 |
| Pulls and the uplink | 48 | 55 | 46 |
| The collector | 50 | 38 | 28 |
| Watches' checks | 7.0 | 3.9 | 3.9 |
| Looks | 6.3 | 1.6 | 1.6 |
| Sifting | 3.4 | 4.3 | 2.6 |

The columns cover about 185, 165 and 145 s, since each ends with its run. They have [others' changes](flat-reads.md) too, which gained most.

## What each change gains by itself

| | Change | Before | After |
|---|---|---|---|
| 1 | A look takes no backlog beside live samples for evidence (`dating/overtaken.go`) | 10.7 decodes a sample in its test, and 12% of a small run | 3.2 |
| 2 | A watch joins each message to the last piece of its own run | 20 to 22 pieces dated for each message | 1.4 to 1.5 |
| 3 | A new feed lets a backlog from before its start pass by (`series/passing.go`) | Each message was sifted, and broke the live samples' chain | Two at most are sifted |
| 4 | A task looks for lost arrivals again only when every edge is in reach (`flow/blind.go`) | 139 reviews of the rule of silence | 54 |
| 5 | Entries from before a restart get a second disk while an edge is down (`keep/lone.go`) | 760 to 870 reviews, 100 s after the last return | Shown only by its test |

Change 3 lists such a message as late for 8 s beyond its end, where sifting gave its own span. Those seconds are nearly always a hole. One that there was no time to sift was listed for 15 s.

## What failed

- **"Samples that were overtaken can't be live" is not enough.** Those that overtook them get an offset if they are as late as the backlog is old. Draws that were held to dating in full showed that. Of 12,000 after that mend, one more needed a chain to begin wherever arrivals go back.
- **Those draws had no flushes,** and so no step within one. A story of the simulation showed it ([overtaken-flush](bugs/overtaken-flush.md)).
- **Letting a test of silence catch up first while its source is silent** (`experiments/silence-first`). Its alerts still came 80 to 112 s after the last return, and 122 s with a greater head start. In the first of those runs the task was still warming up after 14 s, and late spans then had it back up and begin again. Both runs were starved, so a quiet one might differ. It was taken out again.

## Wrong guesses

- **That dating kept the farm down.** Looks and watches took 3% of a run that ended. A small run that never caught up used a third of a core for each edge: its gateways waited for [slow answers](bugs/live-first.md).
- **That seals were worth a change.** A window is sealed up to 20 times while its backlog trickles in, but that is under 1%.

## What stands in the way

The goals were the last held alert in 15 s, and calm edges in 30 s. Both are missed.

- **Reviews.** About 1,300 tasks made 11,000, and 5,000 began while their own backlog was still coming. A blackout leaves no frontier parked, so none is spared, and each reads 19 s on either side. The leader's death then gives a third of the tasks to edges that begin again.
- **Those with most to read go last.** So the last alerts are always of `all sensors | silent`, and of `vibration | only while producing | rolling rms`. At 15 turbines they came 55 to 66 s after the last return, and plain limits within 30 s.
- **A switch's late signs of life are listed up to the present,** since an unfilled pause leaves its value unsure for good. Those spans averaged 32 s, and each can call for a carry of that length.
- **Every edge applies every report.** A doubt is reported for each group whenever an entry prolongs it: up to 1,000 a second with 15 turbines. At full size, applying the ledger took 15% of the catch-up. One doubt for each lane would end that, and needs a new command.
