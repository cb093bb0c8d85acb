# K58: alerts that had waited for the quorum come seconds after its return

**Found by** the audit's `no-quorum` story, in seeds 310 and 321: 6 to 11 s after an outage of 330 s.

**Which alerts.** Silences no longer wait ([K56](K56.md)). The rest need input that is on the edges that were away: a switch's or a gate's last value, or a look-back. One that is 317 s late, in seed 310, probably lacks the hearings that would end an earlier episode, since its rule also tests `silent`. That was not checked.

**Likely cause.** At the return, every task judges the whole outage again, two at a time on each edge, and a review tells nothing until it has finished. That was read from the code, and not profiled.

**State.** Open. On a computer with twice as much work as processors, the same seeds had 10 and 3 such alerts, 13 to 31 s after the return. A second run of seed 310 had 11, after 7 to 18 s. Virtual time can't show it.

With [K65](K65.md)'s fix, on eight cores that were 76% idle, seed 310 had 9, after 7 to 16 s. So a lack of processors is not the cause.
The audit also reports the one that waited for the whole outage under promise 12, as `active-while-away`: it could not clear meanwhile, since it had not been raised.

Two runs of seed 310 on release 0.4.0 had three overloaded cores. Such alerts were seen 26 and 34 s after the return.
In the slower, records of a rule across turbines still listed a step as `marker_not_arrived`, open, when the audit ended 72 s after the return. That was not diagnosed, and the other run didn't have it.

**Mended since.** Seed 310 went from 11 late alerts to 4, since the other seven no longer wait for the quorum.

| What waited | Cause | Fix | Test |
|---|---|---|---|
| Switches' and gates' alerts | [seed-1000002](seed-1000002.md) | | |
| The one that was late by the whole outage | Its rule also tests `silent`, so an episode ends only once the sensor is heard, and the last hearing was on edges that were away. A backlog's first fault hid the next | Such a hearing is presumed, for an episode that began later. The alerts are provisional | `TestEachFaultOfABacklogIsShownAndClearsWithoutAQuorum` |
| Two to four silences' first records, by up to 13 s | They had been held back, and headquarters counted their five minutes from a connection that had replaced another | A pending alert of under 3.5 minutes counts from its own time | `TestASilenceThatWasHeldBackHasItsRecordInTimeOnANewConnection` |

**Left.** Four alerts come 9 to 14 s after the return on eight quiet cores, and 14 to 21 s on a busy computer. The earlier guess that processors were idle was wrong: the two edges that stayed still have every task, and both their threads are full.

| Work on those two, of 37 processor-seconds | |
|---|---:|
| Reading the log for each other, mostly switches' signs of life over the whole outage, a dozen times for each | 7.6 |
| Snapshots of the outage's alerts | 7.1 |
| The collector | 5.3 |
| Repairs, mostly carries | 3.2 |
| Tasks' own fetches | 2.0 |

So much of it is not needed, or not yet. One late alert's review worked for 0.1 s, after a wait of 10.6 s behind shorter ones.
Three changes of order made no clear difference: repairs on demand, a head start for tasks that had lacked input, and resting snapshots' work. Not tried: reading a lane's signs once, and keeping what was judged during the outage.

With [count-3](count-3.md)'s and [K64](K64.md)'s changes, on six cores, seed 310 had the same four, 10 to 22 s after the return. A log of each review showed why.
The two edges had 136 tasks, which first caught up for 7 s. Most then reviewed the whole 330 s, at about six tasks a second between them. The three gated alerts came late since a rule with two inputs ranks behind all with one.
No order would bring them within the limit. That needs what was judged during the outage to be kept.
