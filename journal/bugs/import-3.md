# import-3: making a sensor `on change` turns a record with lost samples into a complete one

**Found by** an independent test of rules and the catalogue, on real processes. A test of several farms found it too.

**Cause.** The kind kept its id, and source stages read all its past as the newest catalogue said. They restated the last value across an old gap.

**Fix.** A kind that comes to report on change, or ceases to, gets a new id.

**Cost.** Batch gateways that send it must be restarted, its active alerts end, and its value is unknown until it is next reported.

**Only from 0.2.0.** A kind whose id that release kept through such an import is read in the new way, for the hours that the logs hold its earlier samples. Headquarters no longer sends such a farm any import.

**Tests.** `TestASensorThatComesToReportOnChangeGetsANewID`.
