# conn-16: a restarted gateway's first, old-dated change makes the farm blame the source for lost disks

**Found by** an independent test of the clients and connectors.

**How it showed.** Samples that went with two disks were listed as `source_silent`.

**Cause.** The first batch began at a change from an hour ago, and so said that it had all of every kind for that hour.

**Fix.** A long first batch speaks for each kind only from its own first sample. So do the pieces in which it is logged again after a recall, which a first try missed.

**Tests.** `TestAFirstBatchWithAnOldValueHidesNoHoleOfAnotherKind` and `TestARecalledFirstBatchSpeaksForNoKindBeforeItsFirstSample`.
