# seed-23800043: a record lists a whole trickle as missing, with its samples

**Found by** a sweep of 750 new seeds on 42d2542b.

**It showed** for a gateway that sends no times, and drops what it reads while it waits for slow disks. A third of its samples came, at uneven steps.
A record listed 50 s as one span of "fewer samples than its declared rate gives", though it had those samples.

**Cause.** A summary keeps only the first and last times of rows with uneven steps, and was made without the declared rate.

**Fix.** Rows that are slower than that keep their own times, so each loss is listed by itself, as it is with even steps. Headquarters decodes such a piece twice.

The same holds where a kind's sensors don't share their times, up to 100 rows a second for the kind.

**Beyond that** a record had one `source_silent` span for each piece, with samples in it. Its numbers skipped one at every sample there, even between neighbours, so nothing showed where the losses were.
Such a span now has a reason of its own, `below_rate`, which says that the record has all that was sent in it. Its samples' numbers jump at each loss, by the declared rate of that time, and nowhere else.
So the record says exactly what is missing, at no cost in size. `source_silent` no longer covers such samples. Saved revisions keep their reasons and numbers.

**An attempt.** Without the limit, each loss is listed. Six sensors at a third of 100 Hz for 20 s then had 3,996 lines, which encode to 795 kB. The whole window's samples took 72 kB.
At 200 bytes a line, a turbine of 1,000 sensors at 10 Hz with wrong rates in its catalogue would need 120 MB for each record, in headquarters' memory and in the API's answer. So it was undone.

**Tests.** `TestAnUnevenTrickleIsListedOnlyBetweenItsSamples`, `TestTricklesWithTheirOwnTimesAreListedOnlyBetweenSamples` and `TestUntimedSamplesTrickleOntoSlowDisks`.
`TestTricklesOfManyRowsAreNoSilence` was the expected failure, and `TestATrickleOfManyRowsIsNumberedByWhatItLost` holds the numbers to the losses.

**Independent reader: ended.** The old test alone would show nothing, since a new name for the reason passes it. The numbers are the fix, and their test fails without it.
Both tests were too loose, and are tighter. The record must have every sample, where nine in ten had passed. Each loss must lie in a listed span. No other reason may cover a sample, and `below_rate` only beyond 100 rows a second.
No checker of whole runs knows `below_rate`. Each takes it for untrue, so that can fail a right run, and pass no wrong one.
