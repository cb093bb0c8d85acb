# trial-5: wrong advice for a `band` before a long window

**Found by** an independent trial from the manual alone.

**Cause.** Times were checked before the steps that no time would help.

**Fix.** The order is the other way round.

**Test.** `TestWhatNeedsSamplesGetsNoAdviceOnItsTimes`.
