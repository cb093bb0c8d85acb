# caveat-2: A failed probe raises a confirmed alert after a failover

**Found by** an independent test of the manual's stated limits.

An OPC Classic gateway sends quality 192, then 0. Its edge dies. The next edge reads 0 as good: one confirmed alert, and 301 bad samples saved as good.
Cause: `Write.ReadQuality` (internal/edge/ingest/field/quality.go) keeps the dialect in one edge's memory. A restart, or any move to another edge, should do the same.

**Open.** No fix is in force.
