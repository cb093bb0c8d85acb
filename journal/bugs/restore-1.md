# restore-1: after a restore, a new sensor got a lost one's id

**Found by** an independent test of the operator's tools.

**It showed** with `mast sway` added after the backup, and `blade ice` after the restore. Both had id 59, so one's samples were saved as the other's, and raised its alerts.

**Cause.** A restore moves versions and rule ids to a floor from the clock. Sensors' ids are dense, so no floor fits, and they went on from the backup's count.

**Fix.** A farm whose configuration differs tells HQ its kinds, and HQ appends those that it lacks, as dropped ones. For seven days after a restore, an import that adds a kind is refused until each farm that HQ knows has done so. If an id has two meanings all the same, as after a disk image, that farm gets no configuration, and health says how to end that. The id is then never used again.

**Not taken.** Skipping a block of ids after a restore: restoring the same backup twice would give the same block. Waiting for every farm without end: one that has been shut down would stop all imports.

**Test.** `TestARestoreGivesNoSensorAnotherOnesID`, `TestAnIDWithTwoMeaningsReachesNoFarm` and `TestEqualVersionsAfterADiskImageAreToldApart`, in `internal/hq`.
