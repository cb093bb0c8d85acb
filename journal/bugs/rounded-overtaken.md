# rounded-overtaken: the rest of a rounded second leaves no hole if the next overtakes it

**Found by** reading, for [rounded-twice](rounded-twice.md).

**It shows** as late input that nothing foretold. A record is partial either way, and says of each such second that it may have lost some samples. It gets them in a revision.
By reading, that revision can wait for a clock's step, and the one before it then says `source_silent` of samples that the farm has. No story has shown that.

**A wrong guess:** that it only costs a revision. An alert over such a second is confirmed with nothing in `without`, and the rest of the second can then withdraw it. In the simulation that befell a hold and a rolling mean.
With milliseconds, both were provisional and named the span. The declared rate shows the absence, so this breaks the promise of [an alert's standing](../../docs/promises.md#an-alerts-standing). What stands in the end is right.

**Cause.** Rounded times are a second apart however many samples each has.

**Not built.** A second with fewer samples than the one before could end in a hole. But a twin's primary logs a steady value only once, so whole seconds would get holes too, and those would break rules' holds.

**Test.** `TestKnownTheOvertakenRestOfARoundedSecondLiesInAHole` and `TestKnownAnAlertNamesTheOvertakenRestOfARoundedSecond`.
