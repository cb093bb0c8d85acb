# spanner-2: a restore brought back ended sessions and used sign-in links

**Found by** an independent test of the operator's tools. After `users confirm`, a cookie that had been signed out read the audit log, and a link worked a second time.

**Cause.** A restore doubted the backup's accounts, but kept its sessions, which no list shows.

**Fix.** All of HQ's sessions and links end with a restore, and when a farm shows that HQ is from a disk image.

**Test.** `TestGoingBackInTimeRevivesNoSession` in `internal/hq`.

**Cost.** Everybody signs in again after a restore.
