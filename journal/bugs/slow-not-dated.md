# slow-not-dated: after a failover, a slow sensor's record is `not_dated`

**Found by** the seeds from 94,000,000, which draw slow sensors: 2 of 40.

**How it shows.** An edge is killed as a window ends. The first revision is partial as `not_dated`, with an empty span, though no source had a backlog. The next is complete.

**Cause.** An edge came back from a pause, and was given the lane. Its watch began with the last 30 s of entries in its own log, which ended a minute before, with the gateway's first backlog.
What had proved that backlog had gone to other edges. So it doubted it afresh, and a slow sensor takes over 20 s to end a doubt.

**Fix.** A watch doesn't begin with old entries of a backlog that the ledger has ended (`isOfAnEndedBacklog`).

**A wrong guess:** that copies for a second disk had reached the watch. No source stage is given those.

**The same mark** was on seed 70000009. A clock that was a minute fast was put right just before an outage. Under the old offset, its one new sample passed for a backlog's. One that is on time as it is no longer does.

**Tests.** Seed 94000020, and `TestTheFirstSampleOfAClockThatIsPutRightIsNoBacklog`.
