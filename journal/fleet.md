# The fleet on separate machines

Release 0.6.0's runs of the whole fleet are in [where-the-time-goes](where-the-time-goes.md).

## The question

On one machine of 32 cores, `fleet` with 14 full farms (commit 42d2542b, seed 40101) saved every sample rightly, but four alerts were late, by up to 11 s, while the load average was over 250.
That run can't say whether the engine or the shared processor made them late. Nor can one machine give an edge its own cores, memory, clock and disk, drop a real file system's unsynced writes, or hold the logs of `fleet-faults` for 14 farms.

So: with 14 farms on edges of 2 cores, wired as `site` is and with a generator process for each turbine, do the one-farm goals hold within 20%, and every promise, through real power losses, partitions and a machine destroyed?
One farm comes first, and the fleet grows only as far as the question needs.

## The answer

In the runs that were checked, no sample was wrong, and none was lost that had a copy left. With no fault, 14 farms broke no promise. Most time goals were missed, and a blackout makes a farm's alerts late by up to two minutes.
The runs found a [stalled upload](bugs/upload-stall.md), which is mended in part, and two faults that are open: [slow-backlog](bugs/slow-backlog.md) and [needless-rebuilt](bugs/needless-rebuilt.md).

## Method

The steps are those of [the manual](../docs/testbed.md#on-several-machines), with `--as-site` and `generators = 90`. Each figure is one run, on AMD EPYC virtual machines.
A farm had ten edges of 2 cores and 8 GiB, a host of 8 cores for its generators, and one for its link. Headquarters' machines had 4 cores, and in run 2 they had 2.

- The network was a tunnel that used the machines' own cores: about 0.45 of an edge's two. So these edges are weaker than real ones. Their memory was not capped, and none took over 2.8 GiB.
- Faults came from outside, begun within about a second of their times. A kill or blackout dropped the file system's unsynced writes. A link went down by losing all that its host sent.
- The check of all-clears is not made for such faults, since their exact times aren't known.
- The clocks of the edges, headquarters and the recorder were 0.06 s apart at most with one farm, and 0.10 to 0.15 s with more. The generators' were not measured. **No time here is corrected for that.**
- `attach` checked without the generators' logs, so it knew of no acknowledgement. `bench check` was added for that, and used from run 5 on.

## One farm

All are `fleet-faults`, seed 40111. One farm then has all 500 lone alerts, three storms and every fault.

| Run | Engine | Result |
|---|---|---|
| 1 | d2bb43ec | The generators had 4 cores, which left two gateways minutes late. The upload stalled, with 113 of 18,593 alerts complete after 772 s. Stopped, not checked |
| 2 | 17d471b4 | With 8 cores for those, it stalled too: 6,178 complete after 802 s, and 12,289 after 974 s. Stopped, not checked |
| 3 | Looks at dates always have their own turns | All complete after about 790 s. But 27 gateways never caught up, and alerts took up to 475 s. 6,296 violations, all of lateness |
| 4 | That, and bounded rests | 39 gateways never caught up, and were up to 329 s behind. Stopped, not checked |
| 5 | Bounded rests, and looks have their own turns only while the farm is not behind | Gateways caught up 165 s after the power's return. All complete within a minute of the story's end. 4,600 violations of lateness, and one needless `rebuilt` |

Run 5's engine was chosen, since alerts come first. Run 4's is in [experiments](../experiments/README.md). They ran side by side, on different machines.
The first wrong guess was that only the starved generators had caused the stall. The second was that run 3's change cost nothing: it doubles the ration of work that can wait, and these edges had no room for that.

In run 5, 95 alerts were late during the catch-up, by up to 132 s. The other late ones were around the last storm, which came 15 s after an edge's return, and took up to 5.2 s at the farm.

## The fleet

The first column is the run on one machine, with one gateway a turbine. The others are of dde7fac1. **Bold** misses the one-farm goal by over 20%. Times are in seconds.

| | Goal | `fleet`, one machine | `fleet` | `fleet-faults` |
|---|---|---|---|---|
| Seed | | 40101 | 40121 | 40122 |
| Machines | | 1 | 172 | 172 |
| M samples a second | | 25.1 | 22.7 | 22.7 |
| Alerts, all complete | | 6,231 | 6,231 | 30,652 |
| M samples compared | | 135 | 138 | 227 |
| Violations | 0 | **4**, late alerts | 0 | **1,400**, late alerts |
| Lone pictures, p50 | | 0.36 | 0.51 | 0.53 |
| Lone pictures, p99 | 0.45, or 1.2 with failures | **0.75** | **0.68** | **132** |
| That on the 12 farms that kept their power and link | 1.2 | | | 0.72 |
| Lone alerts at the farm, p99 | 0.025 | **4.26** | **0.20** | **0.49** |
| Slowest lone alert at HQ | 1.3 | **11.5** | 0.56 | **84.6** |
| Each storm's slowest picture | 0.6 | **1.16** | **2.57** | **1.29, 1.49, 1.56, 23.0, 241** |
| Wide picture | 6.5 | **9.7** | **11.9** | **92** |
| Edges' cores for each farm | 2 as `site`, or 0.6 | **1.24** | **3.6** | **4.2** |
| Peak MiB of an edge | 500 | 420 | **700** | **1,965** |
| Headquarters' cores, in all | | 0.61 | 0.95 | 0.60 |
| Peak MiB at headquarters | | 241 | 211 | 334 |

In `fleet`, the link's own time for the wide picture is about 12 s on this wiring.

In `fleet-faults`, the wide picture waited for a link that was down for 90 s. The storm of 23 s had an edge cut off, and that of 241 s lost its power in mid-window.
That farm's gateways were up to 66 s behind, and had caught up 173 s after the power's return. The rule that was stalled for 45 s alerted after 44.1 s, and its picture was complete 0.6 s later.
A first start of this run was given up within a minute, before any fault from outside, since copying its folder had made the hosts 17 s late.

Five of its violations were alerts in the blackout's backlog, which took up to 63 s ([K62](bugs/K62.md)).
The other 1,395 were of one storm, whose alerts took up to 1.43 s from farm to HQ, where 1.3 s are allowed. Two other farms had storms at that moment. That was not diagnosed ([K61](bugs/K61.md)).

**`wide-faults`** (seed 40123) saved 19,980 streams from 60 edges, of which five lost their power for good, one was frozen and one cut off, while a link was down. It had no violation in 90 M samples.
The alert reached HQ in 0.49 s, and its record was saved 154 s after it. That was partial, as the story allows: 14 streams lacked the 28.5 s before three of their farm's edges died together, as `edges_away`.
Gateways fell up to 31 s behind on the farms with the frozen and the cut-off edge, and an edge took up to 2,350 MiB. Neither was diagnosed.

## Not done

`fleet-faults` was not run on one machine. No run was repeated, and `fleet` was not run on one farm of these machines, so its misses can't be divided between the fleet's size, the wiring and the tunnel.

## One farm again, for 0.6.0

**The question.** Since those runs, an edge has one scheduler, parks frontiers and makes one pass over its past. All of that was measured on edges that shared cores, memory and a disk, with a third of the turbines or fewer.
With ten edges that each have two cores and a real network, how soon does a full farm catch up after `fleet-faults`' blackout, where do those seconds go, and is any alert late? The goals are 10 s, and none.

**Method.** As above, with the generators on 12 or 16 cores. But for run 11, faults came within about a second of their times, and each figure is one run. The machines were new for each run, and differ much: with no fault an edge's process took 0.3 to 0.9 cores, and its whole machine 0.6 to 1.9, the rest being the tunnel.
So rows can't be compared closely, and the slowest of ten machines sets the pace. A short story had the storm, the blackout 5 s later, and 70 lone alerts.

| Run | Story | Engine | Half of the gateways caught up; all | The last alert from before |
|---|---|---|---|--:|
| 6 | Whole, seed 60111 | Before these changes | 23 s; 47 s | 124 s |
| 7 | Short | No false evidence against clocks, and quick reports | 28 s; not in 73 s | |
| 8 | Short | And processors reserved while far behind, with reports 0.7 s apart | 13 s; 91 s | |
| 9 | Short | And fronts back up, and a crowded edge sends gateways away | 11 s; 25 s | About 40 s |
| 10 | Short | And late values hurry their tasks, with reports 0.25 s apart again. One machine was full with no fault | 18 s; 49 s | |
| 11 | Whole, as run 6. The cut came 3 s late, and lasted 17 s | And fewer looks, and a cheaper live path (09846c88) | 11 s; 30 s | 13 s |

**The goals of 10 s and of no late alert are missed.** With the tunnel, these machines are over half full on a calm day. If a backlog cost what live samples do, 20 s of it would take them over 25 s, so they are near their limit.
The gate also waits for every edge's answer, so the slowest machine paces all. To wait only for a backlog's own holders was not tried.

**Run 11 has no verdict.** Its check ran out of 16 GiB near its end, and was not repeated. No alert was seen partial. Its storms' alerts took up to 1.2 s at the farm, so some were late, and the blackout's storm had its picture after 167 s, for 383 in run 6.
Its faults came up to 3 s late, and headquarters' 7 s.

Run 6 was checked, and no sample or alert was wrong. It had 2,938 late alerts, nearly all of two storms, which took up to 2.4 s at the farm. No picture was completed from the blackout until the link went down, 70 s after the return.
The checker also faulted 45 first records for `not_dated`. They were written four minutes after the blackout, and later revised to complete. That was not traced.

### What the seconds went on

| Cause | Seen as | Change | Its own gain |
|---|---|---|---|
| After any outage, a switch's carries sum up signs of life in readings whose `Offset` is a length. A look took that for a clock's offset, and dated every sample | 34% of the edges' time a minute after the return, ahead of 2,500 catch-ups | They are no evidence | Looks fell to 5% |
| Each report held every unfinished alert against 3,600 doubts, and every followed alert against each late span. Every edge applies it, under the ledger's lock | 24% in the first 15 s | Alerts' scopes are remembered, and doubts and spans found by turbine | `BenchmarkReportOfABacklog`: 808 ms became 22. The share fell to 10% |
| Each unsettled alert went through all listed spans | 3% | Each task does, once | Not in later profiles' top rows |
| A whole storm seemed to outlast its windows, since its ends were in the backlog, and got 6,000 courses | 3%, and their bytes on the link | A course waits for its task's waiver | Likewise |
| Backlogs wait at their gateways, so no queue showed the scheduler that intake had work. Catch-ups filled the processors, the gate's rounds grew long, and gateways lost ground | Intake had a tenth of the time | A processor is reserved for each turbine that an edge, or half of the edges, is far behind with | Run 8 against 7: the median gateway on the batch protocol took 13 s for 31 |
| Gateways go to the edges that start first. One had 63 of 270, and two had none | In run 8 nearly all but that edge's were done in 40 s | It asks half of its backlogs to leave (`ingest/spread.go`) | Run 9 against 8, with the next row |
| Nearly every catch-up was followed by a review | | [Fronts back up](one-pass.md#backing-up) | There |
| A backlog lands behind the new frontiers, so no push shows which task will alert | In run 9, alerts came some 15 s after their gateways had caught up | `flow/glimpse.go` | Run 11 against 9: 13 s for about 40, with the next row |
| A backlog that the farm holds at one lag calls for a look each second, and a look fetched the turbine's batches too | 9% in run 10 | One in 8 s, of field entries alone | A quarter as many, by count |

**Wrong guesses.** Intake was expected to be the cost, and was under a tenth. The evidence was first sought in resends that a power cut had reordered: four edges' logs had none.
Mending the two largest costs made the catch-up slower, in run 7, since the freed processors went to catch-ups and their messages. To reserve for the farm's mean let one crowded edge starve every other's past, in run 8.

### `slow-edge --twin`

One run, seed 60113, on run 10's engine. With twins and the example rules, most machines were at 1.4 to 1.8 of their two cores with no fault. The plain edge got 0.19 cores and the leader 0.09, and each was relieved within 1.1 s.
The storm came 2 s before the plain edge's first, vain return. Its slowest alert took 3.5 s, and its pictures 8.1 s. Lone alerts had a p99 of 0.8 s, but one took 10.3 s as that edge slowed, which was not traced. The slowest lone picture took 9.2 s. **Both goals of 2 s are missed.**
It was checked: 332 alerts were late, and nothing else was wrong.

### `blackout`

One unchecked run, seed 60115, on run 11's engine. The edges had a view 1.3 s after they were started. Alerts that were due at the return took 3.5 s (median) and 19.8 s, where the goal is 2 s. The storm's last came 38 s after the return.
Neither tail was traced. No late sample hurries a task whose fault was logged before the cut, so those probably waited among the quiet catch-ups.
