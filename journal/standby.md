# A standby for windows' ends

## The problem

With a [deputy](deputy.md), the slow pictures of `peak-failure` were those of a failed edge's own turbines. They waited 0.5 to 0.6 s until it was dropped, and then for a cold feed.
An edge has three parts in that: it is the primary of a tenth of the turbines, the standby of another tenth, and the gateway's edge for a third tenth.

## Options

| Option | Verdict |
|---|---|
| Place work without an edge once it is two beats late | Not built. It is an eviction in all but name, and a second primary would write carries and offsets |
| The standby runs feeds for all open windows | Not built. It costs processor time all day, and the last batches reach a standby only through the primary |
| **When an end is 0.15 s late, the other holder records it from its log** | Chosen. It asks the takers for batches that the primary has not answered, and gives them to a second disk. The piece goes as a copy, and the usual one follows. Only batches show that nothing is missing, so field protocols gain nothing |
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
That explains the extra alerts of [taking work back](taking-work-back.md), and is not mended.

In `site-failure`, the generators' field gateways wait 5 s for a frozen edge. No farm can have those samples sooner. One small run, before the fix below, had pictures of up to 35 s, and two that were not complete when it was stopped.

## What went wrong

- A copy and the piece that follows it overlap. HQ then decoded the group's whole window again, for each alert and each piece, and fell 139 s behind.
  It now decodes only pieces that overlap, and no exact repeat. That halved its processor time in those faults, and the slowest picture took 2.1 s.
- A copy was first made of every late end. On a farm that is short of time, that only adds work.
- Just after a lane had moved, its new standby was asked, which lacks the span's start.
- Gateways left an unhealthy edge after 0.2 s. Sound edges say that of themselves for a moment in an election, so it is 0.6 s again.
