# recheck-4: the Go client took a step back of its clock one sample too early

**Found by** an independent test of the fix of [peer-2](peer-2.md), which caused it.

**It showed** as a sample and its confirmed alert dated 5 s late, and the next sample refused. The source was 4 s behind, and its clock 5 s fast.

**Cause.** A sample from before the step had about the present time of the new clock, and that passed for proof.

**Fix.** It does so only if it does not also fit the lag that the source had on the old clock.

**Test.** `TestASteadySourceIsDatedRightlyAcrossAStepBack`, over paces, lags and steps.
