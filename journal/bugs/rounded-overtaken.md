# rounded-overtaken: the rest of a rounded second leaves no hole if the next overtakes it

**Found by** reading, for [rounded-twice](rounded-twice.md).

**It shows** as late input that nothing foretold. A record is partial either way, and says of each such second that it may have lost some samples. It gets them in a revision.
By reading, that revision can wait for a clock's step, and the one before it then says `source_silent` of samples that the farm has. No story has shown that.

**A wrong guess:** that it only costs a revision. An alert over such a second is confirmed with nothing in `without`, and the rest of the second can then withdraw it. In the simulation that befell a hold and a rolling mean.
With milliseconds, both were provisional and named the span. The declared rate shows the absence, so this breaks the promise of [an alert's standing](../../docs/promises.md#an-alerts-standing). What stands in the end is right.

**Cause.** Rounded times are a second apart however many samples each has.

**Fix.** A rounded second ends in a hole if it has two samples fewer than the rate asks, and the sensor has lately kept to that (`series/short.go`). For a slower sensor it takes two fewer than each of its recent seconds.
A steady value is kept once, so the count adds its leg's repeats.

**A wrong guess:** that such holes would break rules' holds. Only a gap of over 3 s does that. A hole makes the alert provisional, and is named in `without`.

**Cost.** A gateway that truly loses two samples of a second now has alerts wait 0.5 s, and stay provisional for a minute, as with milliseconds.

**A second fix.** A twin's primary logged a steady value only once in a second, so a second that began steady could not be counted. It now logs all of an entry whose times are rounded, as it did once a value had changed (`isRounded` in `keep/twins.go`).
An exact time can be a whole second too, so the kind's entry before must be like it. Otherwise a tenth of an exact twin's copies would be logged.

**Its cost.** Such a twin's steady messages are logged from both legs. Where an earlier release has thinned them, or an entry has exact times too, a steady second among changing ones gets a needless hole.

**The limit.** One sample too few is what jitter gives.

**Tests.** `TestARoundedSecondThatLacksSamplesEndsInAHole` and `TestATwinsSteadySamplesAreAllLoggedOnlyIfTheirTimesAreRounded`. `TestAnAlertNamesTheOvertakenRestOfARoundedSecond` and `TestTheOvertakenRestOfATwinsSteadySecondLiesInAHole` were expected failures.
