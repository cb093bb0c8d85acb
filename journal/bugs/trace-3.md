# trace-3: after a clear, a turbine with a slow clock raises nothing for its next fault

**Found by** an independent check of recorded requests against the promises.

**How it showed.** With a clock 60 s slow, a fault 15 s after a clear by hand raised nothing, and coverage listed no doubt.

**Cause.** The clear is dated by the farm's clock. The fault's samples were dated before it, and joined the cleared episode.

**Fix.** A delay of 60 s gives the same input, and there the fault does precede the clear. So the rule's coverage lists those samples as `predated`, as it does at a rule's start.

**Test.** `TestARuleSaysThatASlowClocksSamplesPredateAClearByHand`.

**Cost.** The alert is still not raised, unless the fault lasts or an admin has set the offset. A rule has one such span, which grows to hold each clear.
