# upgrade-9: a farm of 0.3.0 that had a saved record could not connect to an upgraded HQ

**Found by** [upgrading a fleet under load](../upgrading-a-fleet.md).

**It showed** as HQ's last machine was upgraded. Every HQ machine hung up on both farms, and logged nothing. Their samples waited until each farm's own upgrade.

**Cause.** A hello's `LastSaved` was a time in 0.3.0, and had become a receipt under the same key. So the hello could not be decoded. The tests with the real 0.3.0 upgraded HQ before the farm's first record, when the field is left out.

**Fix.** The receipt has a key of its own. HQ logs a message that it can't read.

**Test.** `TestMessagesKeepTheirShapes`, in `internal/snapshot/records`, holds all 1,272 values of 0.3.0's messages against today's types. This was the only one that differed. `TestAFarmOfThePreviousReleaseWorksWithTodaysHeadquarters` now restarts HQ after the first record.
