# seed-71310651: an active alert named a hole that a backlog had filled

**Found by** a sweep of the simulation. Seed 71850194 is the same.

**It showed** as a confirmed alert that said for good that some input had not come, though all had.

**Cause.** A review found the alert again with no hole, but kept that back while the source's times were in doubt. A later review began after the alert, and took its open episode over with what the ledger said that it lacked.

**Fix.** A review takes the task's own finding, if that lacked no more than the ledger says (`edge/flow/review.go`).

**Test.** `TestAnActiveAlertNamesNoHoleThatABacklogHasFilled`, which failed 2 of 3 runs without the fix, and seed 71850194.
