# seed-86053018: a Go client that starts beside a lone edge keeps its wrong clock

**Found by** a sweep of new seeds.

**How it showed.** A gateway rebooted with its clock 12 s slow, while its farm had no quorum and was starved. Its samples were kept 12 s early, as `as_sent`. With a clock an hour fast, its batches had no offset either, so edges would refuse them.

**Cause.** A fix of this release (e81dda50) has a few edges that are out of touch change no belief of the client's. It took zero for no belief yet, but the client starts out believing its own clock.

**Fix.** Only what an edge has said counts as a belief (`knowsFarmTime`). At its first connection the client goes by the edges that it can reach, as 0.6.0 did.

**Its cost.** If that is one edge, whose own clock is wrong, a client that starts just then follows it, with the offset declared, until it reaches the others.

**Test.** `TestASourceThatStartsBesideALoneEdgeGoesByItsClock`, and the seed.
