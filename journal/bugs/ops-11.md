# ops-11: a farm never started if its first edge was joined twice

**Found by** a later test of the operator's tools.

**It showed** when the first edge was wiped and joined again before any had started.

**Cause.** Its successor had fellows, so it was not the founder, and nor was any other.

**Fix.** While HQ has never heard from the farm, a founder's successor is a founder. It founds only once each of its fellows has said that it has no ledger, so it can't found a second.

**Test.** `TestAFarmStartsThoughItsFirstEdgeHasJoinedTwice` in `internal/cli/install`, and `TestAFounderWaitsForTheWordOfThoseThatJoin` in `internal/net/ledger`.
