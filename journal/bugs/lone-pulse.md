# lone-pulse: a switch keeps a pulse that only a cut-off edge saw, if that edge then dies

**Found by** making a test of [lone-orphan](lone-orphan.md) stricter. It had looked for restated samples, which a download doesn't have, and passed with its guards removed.

**How it shows.** In the simulation, only a cut-off edge sees a door open, and it dies 0.3 s later. Once it is back, the record has the door open with no gap, up to the end of its window 11 s later.
One turbine of three shows it without the fix of lone-orphan, in one run. With that fix two do, so **that fix has made it likelier.** It was kept, since the old bug missed holds with no such pulse.

**Cause.** Not found. To leave carries out of the look for the others' value changed nothing here. It did mend the same fault where that edge only misses polls, which the fix of [lone-marks](lone-marks.md) had made.

**Test.** `TestKnownAPulseThatOnlyACutOffEdgeSawDoesNotOutlastIt`, an expected failure.
