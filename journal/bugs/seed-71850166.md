# seed-71850166: a switch is unsure though its gateway has only moved

**Found by** a sweep of the simulation. It is new with the fix of [caveat-8](caveat-8.md).

**How it shows.** A gateway leaves a frozen edge, and sends its change again at another. When the first edge wakes, the switch becomes unsure as `connection_lost` until its next report.

**Cause.** That edge gets the first copy and the connection's end only then, and took them for later than the other edge's report.

**What failed.** Going by the earliest time at which the last packet may have come (`TestAnEdgeThatWakesDoubtsNoValueThatWasReportedMeanwhile`). An edge knows that only if its own process stood still, and not if the network held the packet up.

**Fix.** The log has when each connection began, with its first change, and also its goodbye. An end doubts no value that was reported since its client began a later connection, if that is still open (`lastvalue/breaks.go`).

**Tests.** `TestTheEndOfAConnectionThatItsClientHadLeftDoubtsNoLaterReport` and `TestAnEarlierConnectionThatWasNeverSeenToEndHidesNoDeath`. The seed passes.

**Cost.** Two more notices in the log for each MQTT connection and turbine whose changes it sends.
