# seed-71850166: a switch is unsure though its gateway has only moved

**Found by** a sweep of the simulation. It is new with the fix of [caveat-8](caveat-8.md).

**How it shows.** A gateway leaves a frozen edge, and sends its change again at another. When the first edge wakes, the switch becomes unsure as `connection_lost` until its next report.

**Likely cause.** That edge reads the first copy and the connection's end only then, and takes them for later than the other edge's report.

**An attempt.** The doubt now goes by the earliest time at which the last packet may have come (`TestAnEdgeThatWakesDoubtsNoValueThatWasReportedMeanwhile`). The seed still fails.

**The fix to make.** Name the client and its connection's start in the notice, and let any later connection of that client void it.
