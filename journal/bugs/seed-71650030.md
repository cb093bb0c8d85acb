# seed-71650030: a clock that was put right kept part of its offset for good

**Found by** a sweep of the simulation.

**Cause.** Each flush came newest first, and the second run's chain took in a piece of the first, with the same stamps. That piece lay in the future, so it bounded the offset of all the live samples after it.

**Fix.** Once a fast clock is on time again, nothing from before a weak link counts against that.

**Test.** `TestAClockThatIsPutRightInAFlushKeepsNoPartOfItsOffset`.
