# K27: a `silent` alert is dated up to 2 s late on a clock that is slightly fast

**Found by** a review of the simulation's checks.

**Cause.** A sample that is dated after its arrival counts as heard at its own time.

**State.** Open. A channel's frontier follows such a clock, so the time of arrival has been judged when the sample comes. To hear it then would make every sample late input,
and to hold the frontier to the farm's clock would make that gateway's other alerts up to 2 s late. Hearings would need a frontier of their own, which has not been built.

A third design was worked out on paper, and not built. Each hearing would stay at its sample's time, and say how early it came. A sample that ends a pause would also be heard at its arrival, or the count would run out before the sample's time.
That hearing lies ahead of the frontier only if the source is overdue. For a slow sensor it lies behind, so a live run and a review would differ. Both ends of a silence move alike, so only its date is wrong.

**Test.** `TestKnownSilenceOnASlightlyFastClock`, an expected failure.
