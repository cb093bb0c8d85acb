# upkeep-7: The old site comes back, and its stale archive becomes the newest backup

**Found by** an independent test of the operator's tools.

The runbook does say to keep the old machines off. But they start at boot, and `init --from` says that they are revoked.

**Steps.** Restore HQ at the standby address. Add a rule, a user and a held snapshot, and let those be backed up. Start the old site. Lose the new machine, and restore from the bucket.

**Expected.** The new site's last backup, or a refusal.
**Got.** Both sites write to the bucket, and the new site's `fleet` shows no problem. The restore says "Restored every record", as of seconds ago. It lacks the rule, the user and the snapshot.

**Repeated** 3 of 3. **Control:** the old site stays off.

**Cause.** `Bucket.Save` (internal/hq/backup/save.go) checks only the fleet's authority. It has nothing like a folder's `checkFollows`. `Restore` takes the last name, and `Prune` counts both sites' backups towards its six.

**Elsewhere.** A test restore that somebody starts, since `init --from` turns backups on. An HQ that is begun empty with `backup` still set.

**Open.** No fix is in force.
