# peers-5: A part that was cut short spoils every later backup

**Found by** an independent test of the product against other makers' programs.

- **What happens.** The bucket lists a part with the size 0. HQ's own copy is sound. Later backups use that part and show as good, and a restore lacks its trends. A part that is gone altogether is sent again.
- **Cause.** `hq/backup/s3.go`: `List` drops the size. `save.go`: `upload.Has` goes by the name.
- **Right.** Keep each part's size in the backup, and send again one that is listed with another. That needs no reading of parts.

**Open.** No fix is in force.
