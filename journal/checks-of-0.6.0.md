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
