# seed-73053007: a record's revision waits a minute after an admin's offset

**Found by** a sweep of new seeds.

**How it shows.** An admin corrects a slow clock, and an edge fails just before the samples move. Two withdrawn alerts keep their complete records, with the old times, for 67 s. The story ends sooner. If it is played on, the revisions come, and are right.

**Cause.** The gateway's change of edge began a doubt of its switch. The move stretched that back to where its copies went, so it looked like stamps that had gone back, for which a complete record waits.
The move also restarted the switch's feed. Its new watch had seen no change, so no gateway's signs counted, and only the doubt's minute ended it (`hasProved` in `source/leftover.go`).

**Open.** The signs of all gateways could count then. That was not built, since one gateway's would end the doubt of another that is away. The seed is an expected failure.
