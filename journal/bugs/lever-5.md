# lever-5: a new id made a trend row count field samples twice

**Found by** an independent test of the operator's tools.

**How it showed.** A row had a count of 1,276 for 964 samples, and a wrong mean.

**Cause.** The first 31 s and any backlog are kept under both ids. The fix of [anew-8](anew-8.md) left out whole entries, and only batches. It also lost the first 31 s of a sensor that the same import had added to the set.

**Fix.** A tally leaves out each sample that an elder id has for the same sensor and time. The elder is the lower id, so two ids agree on that after one has come back. If the elder's lane is on another edge, those minutes are summed from all logs.

**Test.** `TestSamplesThatAreKeptUnderTwoIDsCountUnderOne` in `internal/edge/trending`, now with field entries and an added sensor.
