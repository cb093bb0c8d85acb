# seed-74600319: a record is partial as `not_dated`, with no backlog

**Found by** a sweep of 1,000 new seeds on 835b3df5.

Its first revision has the empty span of [records in doubt](../records-in-doubt.md), though no source had a backlog. The next is complete. Seed 74600499 shows the same. Both have wrong clocks and starved edges, and pass on 6faf387b, which lacks that mark.

**Open,** and not traced. The seed is its expected failure.
