# pry-7: a restore revived a token whose revocation had reached a farm with no quorum

**Found by** an independent test of the latest fixes. After `users confirm` the token worked at HQ, and at the edge that had refused it. A gateway's new token was lost too.

**Cause.** A farm recited its ledger's accounts, and not those that had come without a quorum. The fix of [spanner-6](spanner-6.md) then sent the restored ones over them.

**Fix.** It recites the latest that any edge in reach has. HQ takes a lone edge's as it does a farm's, and the farm keeps its own say, since that edge may be behind.

**Test.** `TestARestoreRevivesNoTokenThatOnlyALoneEdgeKnowsToBeRevoked` in the simulation.
