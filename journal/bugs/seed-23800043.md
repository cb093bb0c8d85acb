# seed-23800043: a record lists a whole trickle as missing, with its samples

**Found by** a sweep of 750 new seeds on 42d2542b.

**It showed** for a gateway that sends no times, and drops what it reads while it waits for slow disks. A third of its samples came, at uneven steps.
A record listed 50 s as one span of "fewer samples than its declared rate gives", though it had those samples.

**Cause.** A summary keeps only the first and last times of rows with uneven steps, and was made without the declared rate.

**Fix.** Rows that are slower than that keep their own times, so each loss is listed by itself, as it is with even steps. Headquarters decodes such a piece twice.

The same holds where a kind's sensors don't share their times, up to 100 rows a second for the kind.

**Left.** Beyond that the record still has one span for each piece, with those words. One line for each sample of each sensor could be millions, for a farm with wrong rates in its catalogue. That is an estimate, and was not measured.

**Tests.** `TestAnUnevenTrickleIsListedOnlyBetweenItsSamples`, `TestTricklesWithTheirOwnTimesAreListedOnlyBetweenSamples` and `TestUntimedSamplesTrickleOntoSlowDisks`.
`TestKnownTricklesOfManyRowsAreListedOnlyBetweenSamples` is an expected failure, since promise 4 says "exactly".
