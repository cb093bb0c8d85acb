# upkeep-5: one machine's wrong date made retention delete fresh snapshots on all

**Found by** an independent test of the operator's tools.

**It showed** with a retention of 30 days, and one of three HQ machines 40 days ahead. A minute after it was elected, a snapshot of that hour was gone for good.

**Cause.** The cutoff came from the leader's clock alone. So did the end of old shelves, the dropping of resent alerts, and the pruning of the bucket.

**Fix.** All of those go by `witnessedNow`: the latest time that this machine and most of HQ's have reached, by their heartbeats. A lone machine takes a farm's clock as its witness.

**Test.** `TestALoneMachineDeletesNothingByADateThatNoFarmHasReached` and `TestRetentionGoesByTheDateThatMostMachinesHaveReached` in `internal/hq`.

**Cost.** A lone HQ deletes nothing further while it hears from no farm.

**Not chosen.** Letting connected farms only object would have left four older tests as they were, which skip days with no farm. But a date that is years ahead also expires the farms' certificates, so none would be there to object. Those tests have a farm tell the time.
