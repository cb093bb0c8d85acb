# seed-23800043: a record lists a whole trickle as missing, with its samples

**Found by** a sweep of 750 new seeds on 42d2542b.

**It showed** for a gateway that sends no times, and drops what it reads while it waits for slow disks. A third of its samples came, at uneven steps.
A record listed 50 s as one span of "fewer samples than its declared rate gives", though it had those samples.

**Cause.** A summary keeps only the first and last times of rows with uneven steps, and was made without the declared rate.

**Fix.** Rows that are slower than that keep their own times, so each loss is listed by itself, as it is with even steps. Headquarters decodes such a piece twice.

The same holds where a kind's sensors don't share their times, up to 100 rows a second for the kind.

**Left.** Beyond that the record still has one span for each piece. If most of the window was at the right rate, that span said that the farm had nothing from the sensor.
It now always says that the record has the samples sent, and that the losses lie between them (`TestAListedSpanThatHasSamplesSaysSo`).

The API's description of a missing span says so too.

**An attempt.** Without the limit, each loss is listed. Six sensors at a third of 100 Hz for 20 s then had 3,996 lines, which encode to 795 kB. The whole window's samples took 72 kB.
At 200 bytes a line, a turbine of 1,000 sensors at 10 Hz with wrong rates in its catalogue would need 120 MB for each record, in headquarters' memory and in the API's answer. So it was undone.

**Tests.** `TestAnUnevenTrickleIsListedOnlyBetweenItsSamples`, `TestTricklesWithTheirOwnTimesAreListedOnlyBetweenSamples` and `TestUntimedSamplesTrickleOntoSlowDisks`.
`TestKnownTricklesOfManyRowsAreListedOnlyBetweenSamples` is an expected failure, since promise 4 says "exactly".
