# Backlogs get what is spare

## The problem

Three edges had 90 turbines of thirty 10 Hz sensors, which took 0.16 cores. After all gateways were cut off for 30 s or more, the farm never caught up, in 13 runs of 13 ([backlog-1](bugs/backlog-1.md)).
A farm at 70% of its cores was once seen to collapse from a few turbines' backlog ([backlog-2](bugs/backlog-2.md)). [load-3](bugs/load-3.md) had bounded a replay's bytes, and so had only moved this cliff.

All real-time figures here are single runs on a 32-core virtual machine that other work kept busy. The same load took from 0.6 to 0.85 of a core, minutes apart, so small differences mean nothing.
Unless it says otherwise, a run has three edges pinned to a core each, `site`'s wiring and 263 rules.

## Work that grew with what waited

Every acknowledgement, sync, beat and waiting pull scanned all unsafe entries under one lock. `HurrySync` alone took 58 to 84% of an edge.
Now an entry leaves its lists by itself, a ticket is looked at when it is due or the routing changes, and a pull is woken by the entry that it needs.

| For each entry, among 200 and among 2,000 | Before | After |
|---|---|---|
| Messages | 7.8, 26.7 | 4.4, 4.2 |
| Pulls woken | 1.8, 11.3 | 0.1, 0.1 |
| Looks at its ticket | 53, 53 | 2, 2 |

**This alone ended backlog-1.** After a two-minute outage, that time's alerts all showed within 2.6 s.

## Who may send

| | Option | Why not, or why |
|---|---|---|
| A | One window for the edge, of entries that are not yet on two disks | Not built. An answer takes two or three beats however idle the farm is, so that is a fixed rate: too little for an idle farm, and too much for a busy one |
| B | Grow and shrink that window by the scheduler's delay | Not built. It needs a target and gains, and the simulation may not read such facts |
| C | Serve one gateway at a time | Not built. The others would hear nothing, leave, and pass for silent |
| D | One helping at a time, and the next when every edge has answered a call that went behind it | **Chosen.** It clocks itself, and has one size to choose |

In virtual time, with processors of a fixed pace, 20 of 30 Go clients send a backlog of 10 s (`internal/edge/ingest/load_test.go`). This is the gate by itself:

| Load | Spare capacity needs | Without: caught up; a live batch waited; gateways gave up | With |
|---|---|---|---|
| 50% | 7.3 s | 7.3 s; 2.7 s; 0 | 7.8 s; 0.24 s; 0 |
| 70% | 17 s | 19 s; 3.9 s; 7 | 17 s; 0.27 s; 0 |
| 90% | 66 s | Not in 132 s; 9.6 s; 324 | 63 s; 0.30 s; 0 |
| 120%, 300%, no outage | | The queue grows without end | 0.14 s and 0.36 s are queued, and 99% of the capacity is used |

Sixty line protocol clients that give up after a second had 21% of the capacity acknowledged without the gate, and 99% with it. For that a new connection goes to the front: in order of asking, each would get its turn just as it left.

The first gate never held a live batch. The test above 100% showed the hole at once: a gateway that waits for no answer stays live at its edge, while the queue to its holder grows. So a connection whose answers are 2 s late counts as behind too.
One run in 15 then showed all gateways bringing their last 2 s at once, so one that is being held now counts as live only within 0.5 s.

## Being behind must not cost more

The wrong guess was that the gate would do. On real processes it made overload **worse**. With 46 turbines (820,000 samples/s), 8 were cut off for 25 s, and one edge of the three was killed 8 s after their return:

| Build | Thousand samples/s on the two that were left | |
|---|---|---|
| 0.3.0, when the machine was quieter | 750 to 890 | It blamed the gateways, and said `alerting: yes` |
| The gate | 390 to 470 | Every gateway fell behind, and most of the outage's alerts never showed |
| A fetch waits only for its own group's late spans | 370 to 480 | The outage's alerts came within 6.8 s |
| Frontiers wait for what is unread | 500 to 570 | Two cores gave about 650 at the cost of live samples |

- Frontiers went on by the clock, so every sample that the gate had held landed behind one. It was sifted, listed, carried, read again and judged again.
- A fetch was refused until its source stages had taken in all late spans. More were always listed meanwhile, so 753 reviews waited and none finished.

The same mistake then turned up three more times: work that can be put off or shared took all the processor that it could get.

| Work, while all gateways were behind | Share of the edges | Change | After |
|---|---|---|---|
| Snapshots' reading and compressing | 13 to 22% | It rests four times as long as it works | 3 to 7% |
| Carries, each from a late span up to the frontier | 21%, and rising | A round of repairs is followed by a rest of three times its length | 4 to 6% |
| Sorting a backlog's samples, to find that each is `unverified` | 18% | One pass, held equal to the long way by a test | 7% |

## On real processes

40 turbines (720,000 samples/s) took about two thirds of three cores. The edges were then given one core between them, for 30 or 40 s, which is about twice their capacity.

| Build | On one core | With their cores back |
|---|---|---|
| Before the last change in that table | 335,000 to 420,000 samples/s, and 760 MiB at most | 650,000 to 770,000, so it had gained nothing after a minute |
| With it, and with carries kept behind what is unread | 340,000 to 390,000, and 650 MiB | 850,000 to 960,000. It caught up in 57 s, and no edge passed 1.1 GiB |

Neither changed its view, and both said that they were behind within 10 s. At about 105%, with 26 turbines, it took 420,000 to 500,000 of 490,000, and caught up in 6 s.

`windsnap bench backlog --small --seed 8801` had no violation: the outage's alerts showed in 1.8 s, and the gateways caught up in 2.9 s.
At full size, with seed 8802 and far more work on the machine than it had cores, no edge left the view or passed 2.3 GiB, and all records ended complete.
But most turbines took about 105 s to catch up, and the slowest about 160 s. An alert was up to 156 s late. The goal is 11 s. The run had 101 violations: 96 late alerts, and five of [backlog-5](bugs/backlog-5.md). 0.3.0 has not played it.

The gate also made two faults of its own: [backlog-3](bugs/backlog-3.md) and [backlog-4](bugs/backlog-4.md).

## A collapse, and where the time goes

Two more full-size runs of seed 8802 gave each edge about 0.8 of a core, where live samples took 0.5. They are single runs, on a machine with two to four times more work than cores.

| | Before | With QoS 0 read in time, [backlog-5](bugs/backlog-5.md)'s fixes, and longer rests between reviews |
|---|---|---|
| The median turbine caught up | Never. After 10 minutes the slowest was 588 s behind | In 280 s. The slowest was then 240 s behind |
| Gateways gave up on an edge | About 9,700 times | 2 times, besides the outage |
| Reviews' reading, and their arithmetic | 28%, 11% | 28%, 11% |
| Carries, sifting | 5%, 4% | 2.5%, 1.7% |
| Decoding | 6% | 11% |

The collapse fed itself. A Sparkplug gateway whose write had blocked for 5 s left, and sent its whole backlog again, and repeats cost far more to sort than new samples.

A busy task's rest now goes on for up to 15 s while late spans keep coming. In virtual time that halves its reviews, from 20 to 10. **The profiles show no gain from it**, and it was not run by itself.

## A gate that stood idle

A connection brought 16 kB for each helping, and a helping waits for the slowest edge. So the last few backlogs, which are the fastest turbines', went at 16 kB a round trip however idle the farm was.
Those that are behind now share a whole helping. In virtual time, with a round trip of 150 ms, two gateways that had been cut off for 10 s caught up in 3.0 s, from 30.2.
With 20 of them, or beyond the edge's capacity, the figures above are as they were. A full-size run has not followed.

## What is left

- Reviews take 39% of a farm that is catching up, and the way in only 15%. Each reads all that `series.Around` gives, however short its span, and each task of a group reads that again. To read a lane's past once for all its tasks is the next step.
- With 12 turbines on three overloaded cores, reviews' reads took 26% of the edges. Half of that was `steady.timings`, which sorts all of a span's entries again
  if some came on time and some late, as at either end of a backlog. Only a span that is all late has a short way. One for the ends was not built.
- Snapshots' work rests for as long as any turbine is behind, so a few fast ones delay every record.
- A backlog that fills a hole is judged by reviews, each of which reads its own warm-up. That span costs about 1.6 times a live one, and so do the first seconds of an overload, before frontiers wait.
  With all of 28 turbines cut off for 25 s at about half load, 0.3.0 caught up in 35 s. Before the last change in that table, this took 49 s.
- Groups that a rule of silence or one across turbines reads still go on by the clock. A farm with `silent` on every sensor pays that price for all of a backlog, and a turn that is slow to come can pass for silence.
- When capacity fell to a third at once, about a quarter of the gateways timed out and moved once, before the gate had them. They sent again only what was unacknowledged.
- Equal shares of bytes give a turbine at 100 Hz a tenth of the pace of one at 10 Hz, so it falls further behind until the rest have caught up. Shares of time were not tried.
- Not measured: the uplink's scheduler scans its pulls under way for each job, and `flow`'s queue of markers has no bound of its own.
