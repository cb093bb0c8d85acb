# anew-8: Samples that are kept under both of a sensor's ids count twice in the trend of the import's ten minutes

**Found by** an independent test of the latest fixes.

- **0.4.0:** no: it dropped those samples (caveat-9). It comes of cfa3dfbf and 204affa0 together.
- **Steps:** a batch gateway sends 300 samples of 60. An import moves the sensor to another component. It sends 300 of 100 under the former id.
- **Expected:** count 600, mean 80.
- **Got:** count 896, mean 86.6.
- **How often:** 2 of 2.
- **Cause:** ingest/heirs.go keeps the runs under both ids. trend/follow.go `join` adds the two rows unless they are exactly equal. By reading, a longer step counts twice all the rest of that hour or day.

**Fix.** An entry that has samples under both ids counts only under the earlier, so the two rows share nothing. Readers of the new id get both, and a rule's earlier version still gets its own.
Giving rows a first and last time was rejected on paper: it can't split two rows that overlap in part, which is the usual case.

**Test.** `TestSamplesThatAreKeptUnderTwoIDsCountUnderOne` in `internal/edge/trending`.
