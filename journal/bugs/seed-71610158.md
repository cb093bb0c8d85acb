# seed-71610158: a switch stayed unsure for a pause that a backlog had filled

**Found by** a sweep of the simulation.

**Cause.** A carry was logged during an outage, with that pause. The backlog's signs of life then waited for the next carry, up to 20 s, and only the primary's memory had where they lay. A blackout or failover in that time made the pause final.

**Fix.** A new primary looks once for signs that have arrived late since the last carry.

**Test.** `TestABacklogJustBeforeABlackoutLeavesNoGateUnsure`.
