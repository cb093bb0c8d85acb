# seed-32000518: acknowledged samples cross the link again

**Found by** a sweep of the simulation. It sent 2.2 s of one group again, 17 s after the acknowledgement. Seed 32000253 did so with 0.05 s.

**Cause.** After late input a farm asks whether headquarters has a span already. [K20](K20.md)'s fix made the answer no for any span that was noted as sparse, since only a later piece ends that note.
In the first seed the same piece came again with the same note. In the second, a piece with no samples came again without it.

**Fix.** A check brings its piece's notes and mark. If the samples are the same and the span is noted, headquarters makes the piece of its own samples, and stores it as if it had come (`hq/pieces.go`).

**Cost.** A check is about 50 bytes longer.

**Tests.** `TestACheckRenewsTheNotesOfASpanThatHasTheSameSamples`, and both seeds.
