# future-bucket: a backup from a fast clock kept the restored HQ out of its bucket

**Found by** an independent test of the operator's tools, from reading.

**Cause.** The bucket belongs to the site that has last heard a farm, and that time lay in the future.

**Fix.** A time that is over an hour ahead counts for nothing, and the later restore has the bucket.

**Test.** A row of `TestTheBucketBelongsToTheSiteThatTheFarmsGoTo` in `internal/hq/backup`.
