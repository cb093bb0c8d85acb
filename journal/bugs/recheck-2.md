# recheck-2: `replay` took a sensor named "run time" for the clock

**Found by** an independent test of the fix of [peer-6](peer-6.md), which caused it.

**It showed** as no alerts, in a file with a row number, times of day and a `pump run time`.

**Cause.** After a row number, any heading that ends in "time" outranked a column of times of day.

**Fix.** Such a heading is no longer chosen. If only the row number is left, the file is refused, naming both columns. A first fix chose headings of one word, and so misread `Elapsed time (ms)` again (recheck-5).

**Test.** Three cases of `TestARecordingIsReadRightlyOrRefused`.
