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

**A third cause.** If an outage followed a step back at once, the new run's few samples crossed before they could be dated. The record turned partial, and complete again when they moved.
The alert was not being checked, since its turbine had no offset yet. And HQ took a span that was read from another piece for other samples.

**Its fix.** Late samples whose stamps have gone back into a picture mark its alert as `Undated`. A complete one's check then lasts until they are dated, or can no longer be (`state/outdated.go`).
HQ then compares the samples themselves, and writes no revision if they are the same (`assemble/same.go`).
Holding the pieces at the farm was not built: another alert may need that span by its deadline.

**Cost.** A right clock's corrected sample, just before an outage, is the same input. Its revision now waits for the gateway's return, for 10 minutes at most, and the record stays as it was meanwhile.

**Its tests.** `TestAStepBackBeforeAnOutageRevisesNoEarlierRecord`, `TestARecordIsRevisedOnceSamplesThatWentBackCanNoLongerMove`, and `TestACompleteRecordIsRevisedForUndatedSamplesOnlyIfTheyStay` in `hq`.
The simulation no longer excuses such revisions.
