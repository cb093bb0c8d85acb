# peers-4: One 404 destroys a kept backup

**Found by** an independent test of the product against other makers' programs.

- **What happens.** A proxy answers one GET with a bare 404. HQ deletes the parts that only that backup needs, if they are over a day old. The backup stays listed, and can't be restored. Nothing is said.
- **Cause.** `hq/backup/s3.go`: `Get` has NoSuchKey from minio-go for a 404 with no XML too. `bucket.go`: `get` makes that damage. `save.go`: `Prune` then takes the backup to need no parts.
- **Right.** Delete no part unless every kept backup has been read.

**Open.** No fix is in force.
