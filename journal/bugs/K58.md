# K58: alerts that had waited for the quorum come seconds after its return

**Found by** the audit's `no-quorum` story, in seeds 310 and 321: 6 to 11 s after an outage of 330 s.

**Which alerts.** Silences no longer wait ([K56](K56.md)). The rest need input that is on the edges that were away: a switch's or a gate's last value, or a look-back. One that is 317 s late, in seed 310, probably lacks the hearings that would end an earlier episode, since its rule also tests `silent`. That was not checked.

**Likely cause.** At the return, every task judges the whole outage again, two at a time on each edge, and a review tells nothing until it has finished. That was read from the code, and not profiled.

**State.** Open. On a computer with twice as much work as processors, the same seeds had 10 and 3 such alerts, 13 to 31 s after the return. A second run of seed 310 had 11, after 7 to 18 s. Virtual time can't show it.

With [K65](K65.md)'s fix, on eight cores that were 76% idle, seed 310 had 9, after 7 to 16 s. So a lack of processors is not the cause.
The audit also reports the one that waited for the whole outage under promise 12, as `active-while-away`: it could not clear meanwhile, since it had not been raised.

Two runs of seed 310 on release 0.4.0 had three overloaded cores. Such alerts were seen 26 and 34 s after the return.
In the slower, records of a rule across turbines still listed a step as `marker_not_arrived`, open, when the audit ended 72 s after the return. That was not diagnosed, and the other run didn't have it.

**Since tasks that may alert [read their past first](../reading-the-past.md),** seed 310 still had 11 late alerts on eight cores, 9 to 15 s after the return, and the one that waited for the whole outage. So the order of reviews is not the cause, or not the only one. Nine of them read a switch or a gate. Their carries were not profiled.
