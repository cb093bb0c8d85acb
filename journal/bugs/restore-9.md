# restore-9: the steps for a stolen HQ disk left every farm unable to start

**Found by** an independent test of the operator's tools.

**It showed** when a backup was restored into a new fleet, and all edges joined with `--replace`. None founded its farm's ledger.

**Cause.** The restored register listed each edge's fellows, whose certificates were of the old authority.

**Fix.** The archive notes its authority. Restored under another, it marks every holder as revoked, and drops the join codes. A backup of 0.2.0 has no such note, so there the edges must be revoked by hand first.

**Not taken.** Comparing each holder's date with the authority's, which would work for old backups too. A clock that was wrong at `init` would have revoked a whole fleet.

**Test.** `TestABackupIsRestoredIntoANewFleet`, in `internal/cli/install`.
