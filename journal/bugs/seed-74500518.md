# seed-74500518: rightly stamped samples of a backlog were moved 7.5 s early

**Found by** a sweep of the simulation.

**How it showed.** A gateway rebooted during an outage, and its clock later stepped forward by 8 s. Its samples between the reboot and the step were moved as if they were from after that.

**Cause.** A run between two gaps takes the later of its live neighbours' offsets, if both leave it room. A look reads 20 s before the backlog's first sample, and the reboot had lost more than that. With no earlier neighbour in sight, only the later one's offset was offered.

**Fix.** The ledger's offset stands in for a neighbour that is out of sight. The run is `unverified`, as it is with that neighbour.

**Cost.** The first backlog ever of a fast clock keeps its stamps before a gap that is longer than the clock's error. Nothing is evidence of an offset there.

**Tests.** `TestALookNeedNotSeeWhatWasLiveBeforeABacklog` in `internal/edge/dating`, and the seed.
