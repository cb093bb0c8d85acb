# The last checks of release 0.5.0, and its figures

The changelog has what a user must do, and [bugs](bugs/README.md) every fix. Most of these runs were made while the last fixes were still landing, so each names its commit. The release's code is that of 634a16a2.

## The scripts of earlier bugs

Independent tests of 0.2.0 to 0.4.0 left scripts that show their finds on real processes. Each ran in its own network namespace, on a busy 32-core machine.
The light ones ran about 16 at a time on 4 cores. The heavy ones ran one at a time, on 4 to 12.

| Scripts | Commit | Right at first | The others |
|---|---|---|---|
| Bugs of 0.4.0, light | e921fe42 | 164 of 167 | `judge-3`, twice, and `judge-8`: see below |
| Bugs of 0.4.0, heavy | e921fe42 | 7 of 9 | `strain-3` and `strain-5` had late alerts with no core to spare, and gave no verdict. Both were right on 12 cores |
| Bugs mended earlier, light | e921fe42 | 127 of 127 | |
| Bugs mended earlier, `load` | 1612296b | 6 of 6 | |
| `backlog-1`, two ways | 7cf4307a | 2 of 2 | |

The scripts of 0.1.0's bugs were not run.

The script of [judge-3](bugs/judge-3.md) and [judge-8](bugs/judge-8.md) imports trends up to the last whole ten minutes, and then adds a rule.
At 1612296b all three ways were right when it began just after a period's start. All three were wrong again when a period ended during its set-up, and so were their controls.
The newest period then has no row, and a rule on trends [raises nothing in such a period](../docs/trends.md#rules-on-trends). Its coverage said so. Release 0.4.0 did raise the controls' alerts at that same time.

## `fleet-faults` on one machine

    windsnap bench fleet-faults --farms 2 --seed 960301 --json

7cf4307a played it once, with two full farms on 12 cores of that machine, whose load average was 88 at the start and 38 at the end. Three farms were not tried.
Its 23 GB of data were on a file system in memory, for lack of disk. So it says nothing of disks' times.

**It failed, for lateness alone: 3,317 violations of promise 7.** All 24,623 alerts were right and complete, in 331 snapshots. No acknowledged sample was lost, and 162,888,168 saved ones were compared with those sent.

The five violations that it printed were of the storms that both farms have in the same second. A shortage of processor time ([K45](bugs/K45.md)) may be the cause, but that was not tested.

| Class | Alerts | Picture p50, p99, max, s | Alert at the farm p50, p99, max, s | At HQ, max, s |
|---|---:|---|---|---|
| Lone | 501 | 0.37, 84.2, 91.6 | 0.008, 30.3, 48.3 | 91.3 |
| Storm | 24,120 | 0.92, 41.8, 41.8 | 0.31, 1.12, 1.21 | 2.36 |
| Slow marker | 1 | 15.0 | 44.0 | 44.3 |
| Wide | 1 | 94.8 | 0.011 | 81.7 |

One of the two farms had the blackout of 20 s, the stall of 45 s and the link that is down for 90 s. The edges used 3.86 cores in all, and the largest 776 MiB.

## Seeds

Of 1,000 new seeds from 74,500,000, 997 passed on 634a16a2. [seed-74500518](bugs/seed-74500518.md) has misdated samples. 74500353 sends a span twice on starved edges, as in [seed-74000408](bugs/seed-74000408.md). 74500345 is 1.2 s late after a clock's step back, as in [clock-11](bugs/clock-11.md). None was traced. [leads-seeds.md](leads-seeds.md) has the earlier sweeps.

## An independent check of clients' requests

Twelve runs with faults and imports, from 0e0cd368 on, had 2,077 alerts. Two short ones were of the release's code. That check found only [plumb-1](bugs/plumb-1.md), and did not judge lateness, trends or restores. Its leads were not followed up:

- A complete record became partial, for 0.2 s of a switch at an edge's clean stop.
- Alerts took 28 s to headquarters, from a leader with no route whose fellows had slow disks.
- A cleared alert became active again, and `shelved` changed on cleared alerts.
- Coverage once counted a cut-off turbine as watched, while its farm said that it was behind.
- A pager got a resolution with no trigger.

## Figures

[costs-of-0.5.0.md](costs-of-0.5.0.md#at-the-release) has `single`, `storm`, `peak-failure` and `site` against 0.4.0, and [the manual's page](../docs/performance.md) has them against their goals.
