# input-4: a JSON time or turbine that is not at the record's top is passed over

**Found by** an independent test of the clients and connectors.

**How it showed.** Readings with their time beside `metrics`, among `values` or `tags`, or as an item's `timestamp` were dated on arrival. One went to the wrong turbine.

**Cause.** Inner records took nothing from the outer one, and stray times were looked for only among top-level keys.

**Fix.** Those places are read. An untimed record is refused if anything else in them looks like a time.

**Tests.** `TestATimeOrTurbineCountsWhereverARecordHasIt`.
