# checked-silence: a snapshot by hand of silent sensors waited for its deadline

**Found by** an independent test of the ledgers, from reading.

**Cause.** One that is compared with the logs ended that check only as its cut was settled. A cut with an open gap in every group is not.

**Fix.** The check also ends once every span has been answered for, as an alert's does.

**Test.** `TestASnapshotByHandOfASilentSensorDoesNotWaitForItsCheck` in the simulation.
