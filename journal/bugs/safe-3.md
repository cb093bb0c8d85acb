# safe-3: a restore revived a revoked token

**Found by** a review of the defaults, on real processes.

**Cause.** The backup's accounts came into force as they were, at headquarters and then at every farm.

**Fix.** Headquarters refuses them until an admin confirms them. [restored-accounts](../restored-accounts.md) has the design.

A lone machine that is put back from a disk image knows of no restore. So headquarters seals each change of the accounts, and does the same once a farm shows a seal of its own that it has no record of.

**Limit.** Until a farm does, the machine has no copy of the revocation, and its disk is that of a restart.

**Tests.** `TestARestoreRevivesNoRevokedToken`, `TestADiskImageRevivesNoTokenThatAFarmKnowsToBeRevoked` and their neighbours in `internal/hq`, and `TestWhatWasRevokedAfterABackupStaysSo` in `internal/cli/install`.
