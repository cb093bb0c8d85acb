# keeper-4: an HQ machine with a full disk was called down

**Found by** an independent test of the operator's tools.

**How it showed.** The others said to check its power, and no longer that its disk was full. It ran, and voted.

**Cause.** Its heartbeat was refused like any new record.

**Fix.** That may use the room that is kept for deleting.

**Test.** `TestAMachineWithAFullDiskIsNotCalledDown`.
