# upkeep-4: A restore or backup that is cut short in the trends passes for finished

**Found by** an independent test of the operator's tools.

|---|---|---|---|
| `restore_cut_short_starts.py` | `restore` onto a new disk is killed while it reads trends. The service starts at boot | It refuses to start | It starts with 1,980 of 8,640 rows. Health says nothing. It then backs that up to the bucket, where the whole backups are pruned in time |
| `init_from_cut_short.py` | Ctrl-C during `init --from`, which is then run again | It goes on | "already holds an archive; move it away first". `wipe` refuses too. Moving it away means reading every pack again |
| `folder_restore_hides_lost_trends.py` | A first `backup` to a folder is killed while it writes trends. That is restored | "not a finished backup" | "Restored every record", status 0, with 3,024 of 43,200 rows |

**Repeated** 3 of 3 each. **Controls:** it is cut short before the trends or, for the folder, not at all.

**Cause.** Trends are copied after the step that marks the work as done. `restore` (internal/hq/archive/backup.go) calls `finishRestore`, and only then does `thenTrends` run (internal/hq/backup/restore.go).
Likewise `archive.Backup` renames `index.dump` before `backUp` (cmd/windsnap/backup.go) calls `share.Backup`.

**Elsewhere.** A restore from a folder that lacks one file of trends also says "Restored every record", with status 0. It only logs that the rows "will be copied again". Seen once.

**Open.** No fix is in force.
