# recheck-2: `replay` took a sensor named "run time" for the clock

**Found by** an independent test of the fix of [peer-6](peer-6.md), which caused it.

**It showed** as no alerts, in a file with a row number, times of day and a `pump run time`.

**Cause.** After a row number, any heading that ends in "time" outranked a column of times of day.

**Fix.** Only a heading of one word counts there, and it ranks below times of day.

**Test.** Two cases of `TestARecordingIsReadRightlyOrRefused`.
