# admin-5: a backup from a machine that was behind lacked saved snapshots, and exited 0

**Found by** an independent test of the operator's tools.

**It showed** on the one machine of three whose disk was full. It said "Backed up every record", with a remark that the others were out of reach, which they weren't.

**Cause.** It took the first machine that answered, whether or not that could prove itself current.

**Fix.** It goes on to the next. If none can prove that, it takes the one that has come furthest, says so, and exits with status 1.

**Cost.** With no quorum, each machine's index is read, and one of them twice.

**Test.** `TestBackupPassesOverAMachineThatIsBehind`, in `internal/hq/archive`.
