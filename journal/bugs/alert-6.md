# alert-6: `replay` lets a report-on-change value go stale

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** A recording's catalogue made every column periodic.

**Fix.** Such a column is restated each second, as on a farm, for up to 7 days after a cell.

**Cost.** A year of such a column is 31 million restatements.

**Tests.** `TestAReportOnChangeValueHoldsUntilItsNextCell`.
