# restore-late: a restore lost what the farms still had, and left a record complete without it

**Found by** the first stories that [lose headquarters' site](../losing-the-site.md).

**It showed** as alerts that had ended and been saved after the backup, which vanished at headquarters while their farm showed them as saved. A record that a late change had revised went back to its first revision, and stayed complete.

**Cause.** A connection compared only active, provisional and unfinished alerts.

**Fix.** After a restore or a disk image, each farm goes through all that it remembers, and opens the lost alerts' cuts in a new edition.

**Tests.** `TestFarmsSendAgainAllThatABackupLacks`, `TestFarmsSendAgainAllThatADiskImageLacks` and `TestALateChangeOutlivesARestore` in the simulation.
