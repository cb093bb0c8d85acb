# seed-71850479: part of a backlog follows a later step of its clock

**Found by** a sweep of the simulation, in seeds 71850479 and 71850954. Both fail alike on `42d2542b`.

**It shows** if a sensor pauses and its field clock then steps forward, both during an outage, and the backlog comes newest first. The samples between the pause and the step were stamped rightly, and get the new offset.
In one seed, 24 s of them lay 12 s early. In the other, 22 s lay an hour early. They are marked `unverified` there. Records list the hole that they leave as `source_silent`.

**Cause.** A run that was never live borrows an offset from the live pieces that arrived just before and after it (`offers` in `edge/dating/borrow.go`).
The backlog's first message is on time, and so counts as live. Both neighbours are then of the new clock, and the earliest time allowed is the step itself.
No offset fits above that, so `place` falls back on the neighbours' own.

**Fix.** If both neighbours are of one fast chain, whose stamps all follow the run's, the last live piece before that chain is the earlier neighbour.
Seed 71850954 then listed an hour as `predated`. A copy had kinds on both sides of the step, and its whole span passed for late samples. Such an entry no longer counts.

**Tests.** `TestABacklogThatComesNewestFirstFollowsNoLaterStep`, and both seeds.

**Cost.** None.
