# seed-71630110: a whole record stayed partial for good, as `not_checked`

**Found by** a sweep of the simulation.

**Cause.** An alert reclaimed a span of moved samples from a snapshot by hand, whose piece was on its way. Its own pull said `not_arrived`, since another move had begun. The first piece was then saved, so nothing retried the span, and it stayed doubted.

**Fix.** A piece that is saved in the latest edition ends the doubt of what it fills.

**Test.** `TestAnAlertIsUpdatedByAPieceThatItHadReclaimed`.
