# input-3: one open quote loses the rest of a write

**Found by** an independent test of the clients and connectors.

**How it showed.** A text ended in a backslash. The 50 sound lines after it were lost, and the answer said "1 refused, and the rest kept".

**Cause.** The decoder took all up to the next quote for that text.

**Fix.** The edge finds each point's end itself (`ingest/influx/lines.go`). A text may span lines only if its closing quote ends a field.

**Not chosen:** starting again at the next line after any error. That would read the lines inside a sound text as samples.

**Tests.** `TestABadLineCostsNoOther`.
