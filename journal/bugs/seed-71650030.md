# seed-71650030: a clock that was put right kept part of its offset for good

**Found by** a sweep of the simulation.

**Cause.** Each flush came newest first, and the second run's chain took in a piece of the first, with the same stamps. That piece lay in the future, so it bounded the offset of all the live samples after it.

**Fix.** Once a fast clock is on time again, nothing from before a weak link counts against that.

**Test.** `TestAClockThatIsPutRightInAFlushKeepsNoPartOfItsOffset`.

**Left.** Until the second run is live, it can lie under the old offset, over the end of a window whose record is complete. That record then gets a partial revision, and a complete one 19 s later. Nothing is lost.
The check allows the same of a right clock that steps back (`steppedInto`), and not of a fast one that is put right. The cure for both is to revise no complete record for samples that are still in doubt.
