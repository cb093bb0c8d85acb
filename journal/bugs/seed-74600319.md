# seed-74600319: a record is partial as `not_dated`, with no backlog

**Found by** a sweep of 1,000 new seeds on 835b3df5.

Its first revision has the empty span of [records in doubt](../records-in-doubt.md), though no source had a backlog. The next is complete. Seed 74600499 shows the same. Both have wrong clocks and starved edges, and pass on 6faf387b, which lacks that mark.

**Cause.** Each was a wait that no watch had any longer, and that stayed in the ledger for over a minute.

- A watch that begins from the logs named a backlog as it read one, though the next entries proved it. If it lost its reader before its first check, that was reported. This made `TestAHomeThatReturnsAcknowledgesNothingBehindItsSuccessor` fail in 5 runs of about 60.
- In the seeds, a starved farm had read a gateway over 10 s late, and its lane had then moved. The source was soon live, but a slow clock is never on time, so the wait lasted until its times passed its end.

**Fix.** Only a check names a backlog, and one comes before each report. A left-over backlog's wait ends, after a last look, once its source is heard 15 s beyond it and no watch doubts a backlog of it.

**Tests.** `TestAWatchThatBeginsWithABacklogNamesItOnlyIfItIsUnproved`, `TestALeftOverBacklogKeepsRecordsPartialOnlyUntilItsSourceIsLive`, and seed 74600499. Seed 74600319 now shows [another bug](starved-step.md).
