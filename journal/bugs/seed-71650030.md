# seed-71650030: a clock that was put right kept part of its offset for good

**Found by** a sweep of the simulation.

**Cause.** Each flush came newest first, and the second run's chain took in a piece of the first, with the same stamps. That piece lay in the future, so it bounded the offset of all the live samples after it.

**Fix.** Once a fast clock is on time again, nothing from before a weak link counts against that.

**Test.** `TestAClockThatIsPutRightInAFlushKeepsNoPartOfItsOffset`.

**A second cause.** Until the second run is live, it can lie under the old offset, over the end of a window whose record is complete. That record got a partial revision, and a complete one 19 s later.
The farm held back the pieces, and marked the alert as being checked. But rules judge samples at once, so it sealed the steps again. HQ waited for a check only if a record lacked nothing else, and the `seal_mismatch` counted as a lack.

**Its fix.** A complete record waits for its farm's check whatever it seems to lack, and the usual 10 s for seals begin when that ends.
Holding the seals at the farm would have held those of first records too.

**Its test.** `TestACompleteRecordIsNotRevisedForSealsOverSamplesInDoubt`.

**Left.** A complete record once got a second revision, also complete, if a right clock stepped back into its window. That story failed in 13 of 30 runs, and now passes 70 of 70, as `TestAStepBackRevisesNoEarlierRecord`. Which change ended it was not traced.
But if an outage follows the step at once, the few samples of the new run are pulled before they can be dated. The record turns partial, and complete again when they move.
The simulation excuses those revisions (`steppedInto`). `TestKnownAStepBackBeforeAnOutageRevisesNoEarlierRecord` is the expected failure, and no fix for it has been tried.
