# inlet-4: after a clock steps back, a switch keeps its old value, with no mark

**Found by** an independent test of the clients and connectors.

**How it showed.** A source had only changes and heartbeats. After a step of 37 s, an open door read as shut, in a complete record.

**Cause.** `order_unknown` was left out wherever a gateway had signs of life, as if those were periodic samples. Dating ignored heartbeats.

**Fix.** Heartbeats that go back, and then keep one lag for 3 s, give their source's changes that offset (`field/pulse.go`). A change before that is marked `order_unknown`.

**Test.** `TestChangesFollowTheirHeartbeatsStepBack`.

**Cost.** Only the edge that heard the step knows of it, until a change has put it in the ledger. After a move before that, the value is marked, and not corrected.
