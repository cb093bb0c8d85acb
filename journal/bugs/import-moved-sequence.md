# import-moved-sequence: a record listed a jump in the numbers of a kind that had moved to another gateway's component

**Found by** seed 77000005, in about one order of goroutines in eight. A snapshot by hand listed `sequence_gap` for the last 40 ms of the wind speed. No sample was missing.

**Cause.** The sensor got a new id, and 25 s later moved to a second batch gateway's component, while the first went on sending it. The gap was under the old id.

1. A batch speaks for a sensor's old id for 31 s, since earlier windows still read that. The second gateway did so too, though it left the new id to the first, and it went on for as long as its connection lasted.
2. Numbers were followed through only the first batch of each span. Where the second gateway's empty one came first, the batch with the sample was passed over, and its number seemed skipped.

**Fix.** A batch speaks for an old id only while it speaks for an heir. An empty batch no longer stands in the way of one with samples.
The second is needed as well, since the two gateways both speak for a moved kind until the first has sent it once more. Batches that were out of step could also hide a true skip.

**Tests.** `TestASensorThatMovesToAnotherSourcesComponentStaysWithItsSender`, `TestAnotherSourcesEmptyBatchesMakeAndHideNoSkip`, and the seed in `TestSensorsGoOnThroughImportsAndFaults`.
