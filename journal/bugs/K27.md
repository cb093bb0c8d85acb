# K27: a `silent` alert is dated up to 2 s late on a clock that is slightly fast

**Found by** a review of the simulation's checks.

**Cause.** A sample that is dated after its arrival counts as heard at its own time.

**Fix.** The alert's time stays its anchor, on the samples' own clock. `silent_since` gives the last arrival: a source stage says which entries came over 250 ms before their times (`series/early.go`).

**Why the time stays.** A channel's frontier follows such a clock, so the time of arrival has been judged when the sample comes. To hear it then would make every sample late input,
and to hold the frontier to the farm's clock would make that gateway's other alerts up to 2 s late. Hearings would need a frontier of their own, which has not been built.

A third design was worked out on paper, and not built. Each hearing would stay at its sample's time, and say how early it came. A sample that ends a pause would also be heard at its arrival, or the count would run out before the sample's time.
That hearing lies ahead of the frontier only if the source is overdue. For a slow sensor it lies behind, so a live run and a review would differ. Both ends of a silence move alike, so only its date is wrong.

**An attempt.** A batch that came over 250 ms before its time was made to count as heard at its arrival, as a late one does (`series/heard.go`). On the test's clock, which is 1.9 s fast, every hearing then lay behind the frontier.
The live run heard none of them, and raised and confirmed a silence for a gateway that was sending. That is far worse than a late date, so it was undone.
To move only the alert's date back was dropped on paper: a run speaks for the alerts whose times it has passed, so the run before it, or the last waiver, would already have vouched for that time.

**Test.** `TestSilenceOnASlightlyFastClockSaysSinceWhen`.
