# pry-gap: an inherited value fills a gap in its past, and raises a false alert

**Found by** an independent test of the latest fixes, as a lead.

**How it showed.** A switch was unknown for 14 s, until just before an import gave it a new id. Its `for 12s` then rang at the import, 11 s early.

**Cause.** The value is logged again under the new id with its old time, and without its earlier gaps. Where the old id had a hole and the new one had none, the new one counted.

**Fix.** Before the import, a report-on-change value is read from its forerunner alone.

**Test.** `TestAnInheritedValueFillsNoGapOfItsPast`.
