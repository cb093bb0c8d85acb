# pry-7: a restore revived a token whose revocation had reached a farm with no quorum

**Found by** an independent test of the latest fixes. After `users confirm` the token worked at HQ, and at the edge that had refused it. A gateway's new token was lost too.

**Cause.** A farm recited its ledger's accounts, and not those that had come without a quorum. The fix of [spanner-6](spanner-6.md) then sent the restored ones over them.

**Fix.** It recites the latest that any edge in reach has. HQ takes a lone edge's as it does a farm's, and the farm keeps its own say, since that edge may be behind.

**Test.** `TestARestoreRevivesNoTokenThatOnlyALoneEdgeKnowsToBeRevoked` in the simulation.

## After a disk image

**Found by** a reading of that fix, and shown in the simulation in three orders. HQ accepted the token for good. If the lone edge had heard several versions, it also ignored HQ's next few, and so their revocations.

**Cause.** A restore gives out a new version, so every farm is asked for its accounts. An image has the very version of the farm's ledger, so nobody was.

**Fix.** HQ always asks a lone edge first. Once there is a quorum, each edge shows HQ, through the leader, any accounts that it had and the ledger has not, and keeps their file until then. Their version makes HQ renumber, as a ledger's does.

**What would have failed.** A flag in the hello. The edge that knows may return after HQ has given out a later version.

**Cost.** A lone edge's connection carries one recital.

**Test.** `TestADiskImageRevivesNoTokenThatOnlyALoneEdgeKnowsToBeRevoked`.
