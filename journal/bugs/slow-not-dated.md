# slow-not-dated: after a failover, a slow sensor's record is `not_dated`

**Found by** the seeds from 94,000,000, which draw slow sensors: 2 of 40.

**How it shows.** An edge is killed as a window ends. The first revision is partial as `not_dated`, with an empty span, though no source had a backlog. The next is complete.

**Cause.** Not traced.

**Test.** Seed 94000020.
