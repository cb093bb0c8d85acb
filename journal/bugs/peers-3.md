# peers-3: Backups that can't be read are shown as good

**Found by** an independent test of the product against other makers' programs.

- **What happens.** A store keeps the framing of chunk-signed uploads, which minio-go sends over plain HTTP. After each backup, headquarters (HQ) reads them all and finds them damaged. `fleet` says "backed up 2s ago", with no problem. None restores. One changed byte in each does the same.
- **Cause.** `hq/backup/save.go`: `Prune` passes over `errUnreadable`. `schedule.go`: `take` has set `Last` before that.
- **Right.** A backup counts once it has been read back. A kept one that is unreadable is a problem.

**Open.** No fix is in force.
