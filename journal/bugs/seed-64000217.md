# seed-64000217: a step back of just 2 s is moved to and fro, and a confirmed alert withdrawn

**Found by** a sweep of the simulation.

**Cause.** A step of up to 2 s keeps its offset, and that was judged by the lags on each side. The lag before the step is the least of whatever a look has read, which differs by milliseconds from look to look.
So at exactly 2 s each look could undo the last. One sensor's watch had settled on no step, and a later look, which began earlier, moved its samples.

**Fix.** Where the stamps alone show a step of about 2 s, the earlier lag has no say. The samples stay if their stamps go back by under 2 s.

**State.** Mended. Lags still decide if samples were also lost just at such a step.

**Test.** `TestAStepBackOfJustTheToleranceHasOneAnswerWhateverIsSettled`.
