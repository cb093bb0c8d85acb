# lost-hold: a lone HQ's disk image lost a hold, and retention went on

**Found by** an independent test of the operator's tools, from reading.

**Cause.** An image turns retention off once a farm shows a later seal of the accounts. A hold made none.

**Fix.** It does, on a lone machine with retention on.

**Cost.** There, each request that adds holds sends the farms a configuration.

**Test.** `TestADiskImageThatLacksOnlyAHoldTurnsRetentionOff` in `internal/hq`.
