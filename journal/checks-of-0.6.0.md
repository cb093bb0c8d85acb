# Checks on the way to 0.6.0

All are of 835b3df5 unless they say otherwise, on a 32-core virtual machine.

| Check | Result |
|---|---|
| `.ci/run` on a fresh clone | Passed in 1,018 s, beside other work |
| `go test -short ./...` on two cores, with the packages already compiled | 3 min 41 s. Its largest process had 1.0 GB |
| `demo --exit` on two cores | Complete and right |
| The scripts of 0.5.0's known losses and wrong answers, at ffaed956 | 32 of 32 right |
| The light scripts of earlier bugs, at 62452fad | 285 of 294 right. Four of the rest showed [a regression](bugs/K11.md), and pass since. Four needed over the 600 s that they were given. One waits for a machine to be ready beside 0.3.0, which is now refused |
| Seeds 74,600,000 to 74,600,999 | **992 pass, and 8 fail** |

Of those eight, three send samples [again](bugs/seed-74000408.md), and two have a [needless partial revision](bugs/seed-74600319.md). One [lacks unacknowledged samples](bugs/seed-74600264.md), one [misses an alert](bugs/seed-74600958.md), and one [overstates an ambiguous time](bugs/seed-74600947.md).
Three of them fail on 6faf387b too. Any change moves a seed's order, so the other five need not be new. But 0.5.0's own sweep had 3 failures in 1,000, so the rate has not fallen.

The heavy scripts, those of 0.1.0's bugs, and any comparison of speed with 0.5.0 were not run. The [spool](spool.md), the second frontier of [hearings](hearing-fast-clocks.md) and Sparkplug's decoding each add work that has not been timed on a whole farm.

## After the work on speed

`.ci/run` **failed** on 06b9db3d, on 32 cores. All of these have since been mended.

| Step | Failure |
|---|---|
| simulation | `TestADeadGatewaysReplayEndsNoSilence`, and the `may_be_replay` cases of both tests of inherited guesses. Alerts lack that mark, or come at other times. The first fails at e1164bac too |
| seeds | 201256 breaks promise 8, and 210168 is late |
| clusters | The small `blackout` has 433 violations |
| units | `TestPymodbusIsReadInEveryTypeAndNeverWritten` waits for a connection's end |
| races | `TestAnEntryCostsNoMoreWhenTenTimesAsManyWait` has 113 allocations, against 100 |

The first was the test's own bridge, which had lost its habit. The seeds were engine faults, as were Modbus's poll and the allocations. `blackout` had one fault in the record and one in the checker.
Seeds 71400045 and 78000901, which were also seen to fail, were [the checks' fault](bugs/seed-71400045.md), and 24900064 is [seed-71321201](bugs/seed-71321201.md).

0.5.0 and 2e3e358c were timed alternately at full size, on seeds 8301 to 8303, side by side on an AMD EPYC virtual machine: `site-failure` on 14 cores, `backlog` on 12 and `storm` on 6.
Only `storm` was checked. The host starved 0.5.0's first run, whose `storm` had 786 late alerts and whose `site-failure` did not finish.

| Seconds | 0.5.0 | 2e3e358c |
|---|---|---|
| `storm`: slowest picture | 1.32, 0.98, 0.91 | 0.71, 0.50, 0.60 |
| `backlog`: last alert | 43, 27, 19 | 28, 26, 27 |
| `backlog`: caught up | 47, 33, 25 | 35, 35, 36 |
| `site-failure`: lone pictures' p99, without `held` | none, 127, 15 | 80, 79, 24 |

So only the storm has clearly gained.

## Against 0.5.0, after the second work on speed

0.5.0 (6faf387b) and ff7ef83b took turns at full size on a 32-core AMD EPYC virtual machine, 0.5.0 first. Both used ff7ef83b's test bed. Later commits are not measured.

    experiments/side-by-side/run ./windsnap DIR SEED 326 0-13:site-failure/times 14-25:backlog/times 26-31:storm,ingest/times -- --engine ENGINE --until-lone

The seeds were 10677, 11505 and 12343. None had been played. They were picked for stories of 262 to 264 s, where about 270 is usual, so that a run would fit its 326 s.

**The host was short of processors in the first three runs of the six:** two of 0.5.0's and one of ff7ef83b's. So only the third pair compares like with like, and the second flatters ff7ef83b.
Every `storm` was checked, and `ingest` in the second and third pairs, where its check ended before the stop. `backlog` and `site-failure` were not.

| Scenario | Figure | 0.5.0 | ff7ef83b |
|---|---|---|---|
| | The cores' wait for the host's, in all, s | 2,847, 1,849, 4 | 1,965, 17, 5 |
| `storm` | Violations, all of lateness | 8,159, 0, 0 | 0, 0, 0 |
| | Slowest picture, s | 2.05, 1.15, 0.91 | 0.62, 0.60, 0.55 |
| | Slowest alert at the farm, s | 3.33, 0.45, 0.33 | 0.71, 0.29, 0.35 |
| | Slowest alert at HQ, s | 7.04, 0.89, 0.67 | 1.21, 0.72, 0.69 |
| | Edges' cores | 2.81, 1.68, 1.48 | 1.76, 1.49, 1.54 |
| | Peak memory of an edge, MiB | 382, 348, 343 | 360, 351, 356 |
| `backlog` | The outage's last alert, s | none, 60.3, 23.6 | 25.1, 21.9, 18.4 |
| | Caught up, s | none, 89.6, 28.4 | 38.6, 21.7, 20.3 |
| | Slowest picture, with the outage, s | none, 132.5, 91.7 | 65.9, 69.3, 65.3 |
| | Slowest alert at the farm, with the outage, s | none, 71.8, 81.8 | 80.1, 81.4, 76.5 |
| | Edges' cores | 6.28, 4.22, 3.27 | 3.63, 3.45, 2.90 |
| | Peak memory of an edge, MiB | 1,510, 1,340, 1,547 | 1,076, 1,190, 1,046 |
| `site-failure` | Lone pictures, with `held` or without | none | none |
| | Edges' cores | none, 6.93, 6.55 | 6.41, 5.35, 5.51 |
| | Peak memory of an edge, MiB | none, 1,362, 1,405 | 1,165, 1,555, 1,439 |
| `ingest` | Violations | unchecked, 0, 0 | unchecked, 0, 0 |
| | M samples a CPU-second | 2.15, 4.93, 6.26 | 4.54, 6.45, 6.59 |
| | Peak memory of an edge, MiB | 1,080, 873, 876 | 956, 917, 903 |

**`site-failure` gave no times.** Five runs were stopped about 10 s after the story's end, before they had printed any. The limit left too little room, and whether they still waited for a picture or were gathering their records is not known.
In the other, 0.5.0's first, a generator never caught up, and the run gave up half way. 0.5.0's first `backlog` was stopped at its story's end too, with 107 of 205 alerts complete.
The last counts of complete alerts in `site-failure` are no substitute. About 680 of its alerts are lone:

| Seed | At the story's second | 0.5.0 | ff7ef83b |
|---|---|---|---|
| 10677 | 266 | none | 561 |
| 11505 | 264 | 213 | 679 |
| 12343 | 250 and 249 | 651 | 649 |

So with the host short of processors, ff7ef83b still lacked over 100 lone pictures after their windows had ended.

The storm's gain holds: each of its three runs beats 0.5.0's best. In the one quiet pair, `backlog` recovered about a quarter sooner in a third less memory, `site-failure` took 16% less processor time, and `ingest` did 5% more for it.
One pair doesn't establish those, and 0.5.0's last alert in `backlog` has come after 19 s, above. The goals for the storm's picture (0.5 s), the recovery (6 s), `site-failure`'s cores (3) and `ingest` (12 M) are all missed.

## `.ci/run` on be0cbe7f

On a fresh clone and 32 cores, three steps failed.

| Step | Failure | Then |
|---|---|---|
| clusters, quick | A forged miss kept its alert's linked snapshot, which the new recording has | The forgery is mended |
| quick | [stale-tally](bugs/stale-tally.md) | Open |
| races | Go's build cache was trimmed under it | It passed when run again |

Seeds 74600319 and 6000827 left `once_failed.txt` for the known issues, as [starved-step](bugs/starved-step.md) and [feed-after-blackout](bugs/feed-after-blackout.md). Each is late in some orders only, and a change to the engine can bring such an order to any listed seed.

## The release's checks

They ran side by side on one 32-core machine, at a load of 30 to 195. So the audit judged answers, and only counted late alerts.

| Check | Commit | Result |
|---|---|---|
| Seeds 91,000,000 to 91,001,999 | cbaa4004 | 1,991 pass. Four wrong answers were then mended. Four were late only, and one sent samples [again](bugs/seed-74000408.md) |
| [Seeds 92,000,000 to 92,002,999](sweep-of-0.6.0.md) | 9756b477 | **2,988 pass.** Ten are late only, and two have a wrong reason or mark |
| The scripts of 0.5.0's open bugs | 9756b477 | 43 of 43 right |
| Those of 0.1.0's faults | 9756b477 | 12 of 12 |
| The light scripts of 0.2.0 to 0.4.0 | 9756b477 | 293 of 294. Four of those set `hold_mb`, which `up` now writes too, so they ran with its line taken out. The last one waits for a machine to be ready beside 0.3.0, which is refused |
| The audit: twelve stories on every protocol, seeds 9,200,001 to 9,200,012, four with crawling or starved machines and six with twins | 0c5a7ce5 | 75,553 alerts, none missed or false, and nothing lost. **Five records of one run have [a wrong reason](bugs/reader-away.md). 590 alerts were late,** 500 of them in one `crawl` |
| The heavy scripts of 0.2.0 to 0.4.0, afterwards, on 7 or 8 cores each | 0c5a7ce5 | 17 of 17 |
| The README's two commands, from a fresh clone with nothing compiled, on two cores beside those scripts | cf9d078a | The demo was complete and right after 3 min 57 s. The tests passed in 7 min 26 s more |
| `.ci/run` on a fresh clone | dbd35756 | Passed in 968 s. Only documents and the index of known bugs have changed since |

After 9756b477 the engine changed once, to read [a dead gateway's last batches](bugs/chaos-last-batches.md). The seeds' recorded answers were not compared.

`.ci/run` on bdc322ff failed three steps. `chaos` showed that bug. A [blunt change to the link's queue](failure-tail.md) had put snapshots by hand ahead of an alert. Seed 71710001 was 0.36 s late, as it is in about one order of 15, and stays listed.
