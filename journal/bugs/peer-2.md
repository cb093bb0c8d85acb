# peer-2: the Go client missed a step back of its clock in a pause

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** when a clock that was 20 s fast was put right while its source was silent for 25 s. The offset stayed for good, so samples and alerts were dated 20 s early.

**Cause.** The client had measured the step, and waited for the samples to jump back, in case some from before it were still to come. After a longer pause they never do.

**Fix.** A step back is also taken at a jump or a `Resume` to the present time, or to one that lags it as the source did before, and at any time that the old clock never showed.

**Two worlds.** If the source is over 2 s behind after the pause, and by another lag than before, or an undeclared pause is as long as the step, its samples could as well be a backlog from before the step. They keep the old offset for up to the length of the step and that lag.
The client marks every batch whose times its clock has shown both before the step and since, and records and alerts call those `unverified`. `TestASampleThatEitherClockCouldHaveStampedIsUnverified` plays both worlds.

**Not taken.** A `time.Time`'s monotonic reading would tell, but a source that lags gives times of its own, which have none.

**Test.** `TestAClockIsPutRightInAPause`, `TestTheClockOfASourceThatAlwaysLagsIsPutRightInAPause` and `TestABacklogFromBeforeAStepBackKeepsItsOffset`.
