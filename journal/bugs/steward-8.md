# steward-8: after a full disk and a restart, a true alert is withdrawn

**Found by** an independent test of the operator's tools.

**How it shows.** Every edge's disk is full, so what they read by Modbus is only in memory. An alert is shown as provisional. The edges are restarted, and it is withdrawn. Coverage lists nothing as unjudged, and the record says `farm_down` or `source_silent`.

**Cause,** by reading. No loss is noted for what neither the spool nor the log could take. A review spares an alert only for a hole that is the farm's, and `farm_down` is put only on records' gaps.

**Open.** No fix has been tried.
