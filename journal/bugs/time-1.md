# time-1: a clock that stepped back hid a fault

**Found by** judging stories by true times, and shown on real processes.

**It showed** when a right clock stepped back 60 s. A 20 s overheat under `above 70 for 5s` then raised no alert.

**Cause.** The two runs were merged by time, so hot and cool samples took turns.

**Fix.** A live run that begins before the end of the last is laid after it ([dating](../dating.md)).

**Tests.** `TestFaultAfterAClockStepsBackAMinute`, `TestAStepBackIsLaidAfterWhatCameBefore` and `TestANewPrimaryGoesOnWithAStepBack`.
