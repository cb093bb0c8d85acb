# The fleet on real machines

## The set-up

140 edges on 2-core virtual machines, three headquarters machines of 4 cores, 1,260 generator processes on 24 to 31 machines, and a link process for each farm.
The machines' network was a tunnel that used their own cores, with round trips of 13 to 31 ms under load. That is much worse than a farm's switch, and it is what found the bug below.

## Every run

| | Scenario | Build | Result |
|---|---|---|---|
| 1 | `fleet`, 1 farm | `43a8a93` | No violation. Lone picture p99 0.45 s, alert p99 25 ms |
| 2 | `fleet-faults`, 14 farms | `78eca3e` | All 30,652 alerts complete and right. **117 storm alerts late**, by up to 1.06 s against 1 s. Lone alert p99 0.61 s |
| 3 | The same, with more generator machines | `9e068c3` | All 30,652 complete and right. **1,279 late**, by up to 2.1 s. Lone alert p99 0.64 s |
| 4, 5 | `fleet`, 6 farms, twice side by side: TCP BBR and Reno inside the farm | `1fa257a` | All complete. **58 and 124 late**. Lone alert p99 0.55 and 0.64 s |
| 6 | `fleet`, 14 farms | With the fix below | All complete, none late. Lone alert p99 26 ms, picture p99 0.44 s |
| 7 | `fleet-faults`, 6 farms, seed 8101 | `9c87641` | No violation: all 30,652 complete, right and on time. Lone alert p99 43 ms, slowest storm alert 0.31 s |
| 8 | `fleet`, 6 farms, seed 8102 | `9c87641` | No violation. Lone alert p99 57 ms, picture p99 0.46 s. Storm 1.26 s, wide 7.2 s |

In runs 2 and 3 an edge was cut off for 40 s, a rule stalled for 45 s, and another edge lost power. One farm lost power on all ten machines, with its unsynced
writes, 5 s into a storm's window: its pictures were complete 13 s after the window. A headquarters machine was destroyed. The checker found no wrong or missing sample or alert.

The faults after the blackout came about 90 s late, because of how they were scheduled from outside. So the link was down for 8 s and not 90, and the paused edge
stood still for 4 s and not 40. Run 7 had every fault at its full length, within a second of its schedule: one command now cut a whole farm's power.
It had 6 farms and 540 generator processes, since a third 14-farm run with faults would have cost more machine time than was left. The hosts' clocks were set to within 2 ms first.

In run 7 the storm that lost its farm's power was complete 15.9 s after its window, and the slow marker's alert 15.0 s after. The wide alert took 90 s, as one of its farms had no link for that long.
Run 8's storm took 1.26 s against 0.85 to 0.91 in runs 1 and 6, and its alert p99 was twice theirs. Run 7's alert p99 was lower with faults than run 8's without, on the same machines,
so we put it down to their hosts. That was not shown.

## The bug: a task that fell behind never caught up

With one farm, alerts took 25 ms. With 14, a fifth to a half of the turbines had a steady delay of half a second, though farms share nothing.

Three guesses were wrong.

1. *The generators are starved.* Their logs showed each batch sent within 19 ms of its time.
2. *BBR paces the bursts inside the farm.* Runs 4 and 5 showed no difference, and the change was dropped.
3. *The clocks have drifted.* They had, by up to 0.17 s, which is not half a second.

The clue was that gateways' acknowledgements were never over 0.5 s behind while alerts were 1 s behind. So the samples were reaching their holders on time,
and the delay came after. A task that misses a push fetches up to the last push that it has seen. If that takes over 100 ms, the next push has already come and been
dropped, so it fetches again. With 250 tasks sharing eight fetches over a slow network, they kept each other slow for ever. This case had been foreseen and let pass,
because such a task still gives right answers. Nobody had looked at what it cost.

A task now keeps the last 50 pushes while it fetches, and joins them on at once. The busiest edge went from 0.52 of a core to 0.32, and the farms' edges together from 3.9 cores each to 2.3.
On loopback a fetch takes under a millisecond, so no run on one quiet machine could have shown it.

## A check that was wrong

The checker compared its own clock with headquarters' to see that nothing is shown as saved too early. Across machines that gave 300 violations in run 2, none over 4 ms,
and 3,078 in run 3, none over 36 ms. It now allows 50 ms between hosts. By runs 4 to 6 two headquarters machines had drifted to 65 and 68 ms, measured separately,
and it reported about 200 in each, none over 66 ms. The allowance was not raised again: the machines need a time service.

## Chaos at full size

The goal was 20 new seeds with no violation. Nineteen finished (601 to 607, 798 to 807, 809 and 810), and only 804 was clean.
The build lacked the last engine fix, 528f1ce.

Each run had 13 processes and the generators on one 8-core machine, while the 14-farm fleet loaded the same hosts. That was a poor design for the lateness:
it can't tell a slow failover from a starved machine. Seeds 24 to 26, on a quieter machine, had no late alert, and their slowest failovers took 0.74 to 1.04 s.
Starvation doesn't excuse the seven runs with missed, false or mislabelled results, since a slow machine may cost time but never a right answer.
An earlier build's 14 seeds had lateness too, and three false alerts.

[overload.md](overload.md) has the causes and the fixes.

## A hundred farms at once, on a busy machine

`BenchmarkBacklog` has 100 farms return with 90,000 alerts, over links with no limit. On six cores of a machine with a load average of 60 to 250:

| Headquarters | All acknowledged, s | All complete, s | Slowest lone alert beside them, to its acknowledgement, s |
|---|---|---|---|
| One machine | 15.2, 15.4 | 20.6, 21.7 | 0.25, 0.42 |
| Three, in the same six cores | 11.7, 16.4 | 17.0, 23.9 | 0.84, 0.84 |

With three machines it also hung twice in three further runs. A write that waits 15 s makes headquarters hang up, after which a real farm dials again and resends.
The benchmark's farms did not. Now they do: on four cores, with 15 and 18 redials, all was acknowledged in 17 and 19 s, and complete in 26 and 29 s.

## An hour's soak

`windsnap bench soak --seed 7101` on `a3bb251`, on ten cores shared with other work (the machine's load average was 40 to 250). A storm of 6,030 alerts comes in each quarter.
All 24,320 alerts were complete, with no violation. Lone alerts had a picture p99 of 0.55 s, and an alert p99 of 112 ms.

| The most in one process, by quarter | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| Edge: memory, MiB | 330 | 366 | 397 | 420 |
| Edge: disk, MiB | 12 | 14 | 17 | 17 |
| Edge: ledger, MiB | 3.7 | 6.0 | 8.5 | 9.1 |
| Edge: goroutines | 145 | 154 | 154 | 138 |
| Headquarters: memory, MiB | 206 | 264 | 324 | 315 |
| Headquarters: disk, MiB | 38 | 47 | 62 | 82 |
| Headquarters: ledger, MiB | 24.1 | 26.4 | 27.6 | 28.3 |
| Headquarters: goroutines | 51 | 50 | 50 | 49 |

- Goroutines are flat. Headquarters' ledger fills and is cut back, under its 32 MiB. Its disk grows because it keeps every snapshot.
- Headquarters' memory stopped rising in the last quarter. An earlier build's went on to 502 MiB: see [hq-memory.md](hq-memory.md). After the story, while the checker downloaded every snapshot, it reached 591 MiB.
- **An edge's memory and ledger are not shown to be flat.** They rise with each storm. That fits the 20,000 alerts that a farm remembers, which it reaches only in the
  fourth storm, where the ledger's rise slows. It would take a second hour to show that they stop.

## A longer soak

`windsnap bench soak --seed 7201 --length 105m` on `f897b8f`, with an 8-core machine to itself: seven storms and 42,560 alerts, all complete, with no violation.

| The most in one process, by quarter | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| Edge: memory, MiB | 365 | 400 | 413 | 414 |
| Edge: ledger, MiB | 5.9 | 9.0 | 9.5 | 9.5 |
| Headquarters: memory, MiB | 263 | 317 | 332 | 323 |

The guess was right: both stop rising once the farm remembers its 20,000 alerts, in the fourth storm. Those peaks come in storms. Between them the mean edge went from 253 MiB to 329 in the first hour, and stayed at 320 to 330.

## 140 edges on one machine

The full load needs about 34 cores: 2 for each farm's edges, and 0.4 for its generator. `windsnap bench fleet --turbines 20` keeps all 14 farms, 140 edge processes and 500 rules, at 5.0 M samples/s.
On 16 cores of a busy machine (seed 8201, `f8d3cea`) all 1,541 alerts were complete, with no violation. Lone pictures had a p99 of 0.56 s, and alerts 0.19 s.
The edges took 10.2 cores and 196 MiB each at most. So 22% of the samples cost 36% of the processor time: the rest goes with the number of edges and rules.

## Not done

`fleet-faults` has not been run on 14 farms since the fix for tasks that fell behind.

`fleet-faults` never passed on 14 farms in release 0.1.0: its two runs there had every alert right and complete, but some late, from a fault that was fixed afterwards.
