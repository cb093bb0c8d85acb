# steady-step: a steady sensor's record lists no step of its clock

**Found by** seed [62000064](seed-62000064.md), and again by a review of the check that was eased for it.

**How it shows.** A field clock steps back by whole beats. A sensor that stands still sends each stamp again with the value that it had, and that is taken for a resend. Its record has every time and value, but declares no second run, though its gateway's other sensors show the step.

**Cause.** What is a resend is decided for each sensor alone.

**Open.** No fix was tried. A message that has one sample which is no resend could be judged as a whole, but [seed-62004019](seed-62004019.md) is the mirror of that.

**Test.** `TestKnownASteadySensorsClockStepsBackByWholeBeats`. The check now excuses a second run only if none of the gateway's sensors shows it.
