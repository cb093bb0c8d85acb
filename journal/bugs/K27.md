# K27: a `silent` alert was dated up to 2 s late on a clock that is slightly fast

**Found by** a review of the simulation's checks.

**Cause.** A sample that was dated after its arrival counted as heard at its own time. So a step of that clock during a pause also changed the pause's length: 9 s rang for `silent for 10s`, and 11.5 s did not.

**Fix.** Such a sample is heard 250 ms after its arrival, and hearings have a frontier of their own (`series/early.go`). [The designs](../hearing-fast-clocks.md) has the others that were tried.

**Cost.** A rule that tests both silence and a limit reads the farm's clock too, so its limit waits until that has reached the sample's time. Other rules don't wait. That is [a known issue](fast-limit.md).

**Tests.** `TestASilenceOnASlightlyFastClockIsDatedRightly` and `TestAPauseIsAsLongAsItWasThoughItsClockHasStepped` failed on all four protocols before. The simulation's check no longer lets an early sample count at its own time.
