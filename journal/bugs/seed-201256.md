# seed-201256: a silence names missing input for good, after an edge is retired

**Found by** the seeds that once failed, in a new order of goroutines.

**It showed** as two confirmed silences that said some input did not come, though all had.

**Cause.** They were confirmed without the word of an edge that was away, and named its span in `without`. The ledger has such silences judged again when the last edge reports past them.
That edge was retired instead. This also moves the time up to which all have reported, but only a report looked at that. A silence found a moment later named nothing.

**Two more of the kind,** found by reading. A retired edge's strays were forgotten, and the silences that named them were not judged again.
And a report that moved that time by under 4 s was taken for an ordinary one. It can also be the return of an edge that went just before another.

**Fix.** A retirement has silences judged again as a return does, and so does a short span that is over 30 s old. Commands of 0.5.0 are applied as before (`Logic6`).

**Tests.** `TestSilenceIsJudgedAgainWhenAnEdgeThatItAwaitedIsRetired`, and `accounted_test.go` in `internal/edge/state`.
