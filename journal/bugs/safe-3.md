# safe-3: a restore revived a revoked token

**Found by** a review of the defaults, on real processes.

**Cause.** The backup's accounts came into force as they were, at headquarters and then at every farm.

**Fix.** Headquarters refuses them until an admin confirms them. [restored-accounts](../restored-accounts.md) has the design.

**Left.** A lone machine that is put back from a disk image knows of no restore, and accepts the image's accounts. Health says to revoke again once a farm has shown the loss.
Before that, an image looks the same as a restart. After it, headquarters could know better, and yet it sends the farm the image's accounts. That is the expected failure `safe-3`.

**Tests.** `TestARestoreRevivesNoRevokedToken` and its neighbours in `internal/hq`, and `TestWhatWasRevokedAfterABackupStaysSo` in `internal/cli/install`.
