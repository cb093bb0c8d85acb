# upkeep-6: a restore revived an ended shelf, and critical alerts reached nobody

**Found by** an independent test of the operator's tools.

**It showed** with a shelf for all farms that was ended after the backup. The farm showed none, HQ had it in force, and no webhook was sent.

**Cause.** HQ ignored a farm's later version of such a shelf, and took it as confirming its own.

**Fix.** The earlier end counts, under a version that every farm takes. So a farm gives back an end, and can't lengthen a shelf on other farms.

**Test.** `TestAShelfForAllFarmsThatWasChangedAfterABackupTakesTheEarlierEnd` in `internal/hq`.
