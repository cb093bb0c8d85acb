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
