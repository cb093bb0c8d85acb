# marks-held: a gateway's held value ignores an import that names its mark

**Found by** an [independent test](../independent-0.6.0-reading.md) of marks for no value.

**How it shows.** A report-on-change sensor sits at 7777, and rings. An admin names 7777 under `no value`. It is still restated as a good 7777, so a `for` that is under way can ring too, until the sensor next reports.

**Cause.** A sample is flagged as it is taken, and a restatement copies that quality.

**Mended** where edges read the sensor: the import makes the writer compare again, and it writes the value anew.

**Open** for gateways. Restating would have to go by the catalogue of each second, in every reader of the log, or the import would have to add a sample that nobody sent. Having the gateway report again ends it.

**Tests.** `TestASteadyValueGoesByAnImportThatNamesOrDropsItsMark`, and the expected failure `TestKnownAHeldValueGoesByAnImportThatNamesItsMark`.
