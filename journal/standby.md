# A standby for windows' ends

## The problem

With a [deputy](deputy.md), the slow pictures of `peak-failure` were those of a failed edge's own turbines. They waited 0.5 to 0.6 s until it was dropped, and then for a cold feed.
An edge has three parts in that: it is the primary of a tenth of the turbines, the standby of another tenth, and the gateway's edge for a third tenth.

## Options

| Option | Verdict |
|---|---|
| Place work without an edge once it is two beats late | Not built. It is an eviction in all but name, and a second primary would write carries and offsets |
| The standby runs feeds for all open windows | Not built. It costs processor time all day, and the last batches reach a standby only through the primary |
| **When an end is 0.15 s late, the other holder records it from its log** | Chosen. It asks the takers for batches that the primary has not answered, and gives them to a second disk. The piece goes as a copy, and the usual one follows. Only batches show that nothing is missing. Field samples [came later](failure-tail.md#causes) |
| The standby seals too | Not built. In two traced runs, one slow picture each waited for a seal |
| Every lone end goes to two machines of headquarters (HQ) | `link_copies = "always"` does that, and stays off. Its one full-size run with figures fell 57 s behind, probably by the fault below |
| A write that needs no leader at HQ | Not built. Its election takes 0.5 s, and the copies arrive after 0.7 s |

## Each step

In the simulation, ten windows end as an edge fails. The slowest picture, in eight stories:

| Each row adds | Killed | Powered off or frozen | Cut off from edges, but not from gateways |
|---|---|---|---|
| The deputy alone | 1.3 to 1.5 s | 1.3 to 1.5 | 1.3 to 1.5 |
| The standby's copy | 0.45 to 0.5 | 0.83 to 0.9 | 1.5 |
| A gateway leaves a silent edge after 0.4 s, for 0.6 | 0.45 to 0.5 | 0.7 to 0.75 | 1.5 |

At full size, one run each, with a seed's three side by side on ten cores each of an AMD EPYC. Their answers were not checked. Figures are of about 680 lone pictures.

| Seed | Design | p90 | p99 | Slowest | Over 1 s | Link, MB | Edges' cores |
|---|---|---|---|---|---|---|---|
| 51007 | The deputy alone | 0.83 s | 2.00 | 2.32 | 45 | 136.0 | 3.78 |
| | + both of those | 0.75 | 2.08 | 2.42 | 28 | 136.4 | 3.82 |
| | + finer stops for windows that end together | 0.66 | 1.67 | 2.13 | 11 | 136.5 | 3.82 |
| 51006, on a host that withheld much processor time | The deputy alone | 1.28 | 2.56 | 4.29 | 123 | | |
| | + both of those | 1.18 | 3.80 | 5.45 | 95 | | |
| | + finer stops | 0.98 | 3.45 | 3.96 | 60 | | |

The link was full of a storm in all of them, so its bytes bound the cost only loosely. With 20 turbines (seed 51008), the last design had a p99 of 1.00 s, and 1.64 s at most.
**So the goal of 1 s is missed at full size.** On a starved host, the p99 was worse than before.

## Where the rest goes

| Pictures of seed 51007 | Took | Where |
|---|---|---|
| 7, when HQ's machine died as the storm's windows ended | 1.6 to 2.1 s | Each waited for its piece that ends 3 s early. That was bulk, so it had no copy: 0.9 s until the machine is given up, 0.7 s or more for the Welcome, and 0.3 s to cross. Such pieces now count as ends. **That has not been measured** |
| Others at HQ's failures | 0.85 to 1.0 s | 0.4 s until its answer is overdue, up to 0.4 s for twenty ends' copies to leave, and 0.3 s to cross |
| 1 with steps, on a frozen edge | 1.65 s | Its copy left after 0.17 s. Its seal waited for the task's new edge |
| At edges' failures | Up to 1.0 s | Their copies or pieces left after up to 0.65 s. In smaller runs, that was the gateway's move |

Alerts at a failure reached HQ within 1.3 s in that run, 1.8 s with 20 turbines, and 3.4 s on the starved host: detection, and then about 0.7 processor-seconds of reading and reviewing on the lane's new edge.
The scenario's slowest is 6.3 s. In the one that was traced, a cut-off edge returned, judged the batches in its old connections across a hole, and showed a provisional alert that was withdrawn 2 s later.
That explains the extra alerts of [taking work back](taking-work-back.md). [Below](#the-alert-that-took-6-s) is what was done about it.

In `site-failure`, the generators' field gateways wait 5 s for a frozen edge. No farm can have those samples sooner. One small run, before the fix below, had pictures of up to 35 s, and two that were not complete when it was stopped.

## The twelve faults

One run of `peak-failure --turbines 40`, seed 91006, on seven cores of a busy host. Its answers were not checked. A full-size farm starved on those cores, so its times showed nothing else.
Its 680 lone pictures had a p50 of 0.42 s and **a p99 of 1.17 s**, and 22 took over 1 s.
All figures are milliseconds. The first three columns count from the fault, by the machines' logs. Alerts count from their sample, and pictures from their window's end.

| Machine | Fault | Last gateway has left | Link is held again | Edge is dropped | Slowest alert: farm, HQ | Pictures: median, slowest |
|---|---|--:|--:|--:|--:|--:|
| Plain edge | Killed | 70 | | 620 | 1,040, 1,420 | 500, 770 |
| | Frozen | 440 | | 550 | 690, 1,030 | 470, 1,020 |
| | Cut off | It had none | | 590 | 1,370, 1,690 | 440, 650 |
| Link's holder | Killed | 70 | 440 | 570 | 880, 1,220 | 420, 650 |
| | Frozen | 410 | 480 | 600 | 1,120, 1,470 | 380, 650 |
| | Cut off | 370 | 460 | 620 | 890, 1,200 | 400, 1,030 |
| Leader | Killed | 90 | 500 | 630 | 910, 1,230 | 410, 820 |
| | Frozen | 460 | 490 | 600 | 1,060, 1,380 | 420, 1,100 |
| | Cut off | 410 | 470 | 610 | 970, 1,280 | 520, **2,120** |
| HQ's machine | Killed | | 900 | | 160, 840 | 770, 1,040 |
| | Frozen | | 870 | | 110, 780 | 820, 1,150 |
| | Cut off | | 770 | | 100, 770 | 840, 1,090 |

- **An alert at an edge's failure** waits 550 to 630 until its lane moves. The slowest then took 400 to 900 for a cold task to read its past and fire, 10 to 140 to be committed, and 310 to 380 to cross.
  The 900 was a rolling mean of 10 s. The link is back before the lanes move, so a leader's failure costs alerts no more than another's.
- **A picture at an edge's failure** mostly takes what it does with no fault, of which 300 is the crossing. The slowest takes 650 to 820 after a kill, and up to 1,100 after a silent failure.
  The difference matches the 300 to 400 more that a gateway takes to leave, but single pictures were not traced.
- **At HQ's failure every picture is slow**, so these three faults have most of those near 1 s. By the timers, it is 400 until the copies go, and 300 to cross. The other 70 to 450 is put down to twenty ends sharing the link.
- **The 2,120** was three pictures of one turbine, whose gateway had left after 350. They were saved together, just after a whole second, which suggests an audit, a census or a pull's retry. It is not explained.
- **Eight more took 1,040 to 1,320** with no fault in their last seconds. Three ended 3 s after HQ's machine was killed. Five ended about 6 s after an edge's return, with the twenty windows of the fault before.

A second run, of seed 91007, was checked, and had no violation. Its slowest alert reached HQ in 1,590. Its pictures were worse: **a p99 of 1.55 s**, and 45 over 1 s.
The slowest were again at the leader's cut-off: five of 2,190 to 2,550. That is the fault to trace next.

## The alert that took 6 s

An edge that hears nobody takes on every lane after 2 s, and its feeds start 2 s behind the clock: just after the fault. When its network returns, it reads the half second of batches that was held there.
The first of those lie behind the frontier, and wait for a review. The others go straight to the task, which meets an episode in its middle, and raises an alert with a new id.
An edge that is alone shows that after 100 ms. In the simulation, the task raised one, and the review took it back 50 ms later. On a full farm, the review can lose that race.

| Option | Verdict |
|---|---|
| Such an edge takes on no lanes | It would also save its processor time, but silences and lone survivors rest on that placing. Not built |
| Hold back every alert that is found late with no leader | A lone survivor's true alerts would wait too. Not built |
| **Hold back one that bears on lost input, while the edge hears nobody and for 2.5 s more** | Chosen. By then it has found its farm, and the task has stopped. If it has not, the alert is shown |

`flow/parting_test.go` pins it. **Its gain on real processes is not measured:** the old build showed no second alert in 19 cut-offs on the busy host, with 24 to 90 turbines.

## What went wrong

- A copy and the piece that follows it overlap. HQ then decoded the group's whole window again, for each alert and each piece, and fell 139 s behind.
  It now decodes only pieces that overlap, and no exact repeat. That halved its processor time in those faults, and the slowest picture took 2.1 s.
- A copy was first made of every late end. On a farm that is short of time, that only adds work.
- Just after a lane had moved, its new standby was asked, which lacks the span's start.
- Gateways left an unhealthy edge after 0.2 s. Sound edges say that of themselves for a moment in an election, so it is 0.6 s again.
