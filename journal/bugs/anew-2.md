# anew-2: a stall of an OPC UA server's answers loses alerts

**Found by** an independent test of the latest fixes. It is a regression of [inlet-3](inlet-3.md)'s.

**It showed** when a server with only report-on-change nodes went on sampling, while its answers to both edges were held for 6 s. A gated alert and a `for` alert never came.

**Cause.** Each pause of over 3 s made the values unknown. With no periodic sensor, a stall and a hang give the same input.

**Fix.** Values are unknown only where a periodic sensor's gap shows the hang. Otherwise they hold, and are unsure for that time (`server_paused`), which is true in both worlds. They are simply known if another edge read that time.
Monitoring the server's clock would tell the two apart. It was not built: it uses up an item, and not every server has it.

**Cost.** The record of a hung server that has no periodic sensor is complete and unsure, where it was partial.

**Test.** `TestAValueHoldsThroughAPauseThatMayBeAStallOrAHang` in `edge/ingest/opcua`, and `TestAValueHoldsThroughAPauseAndIsUnsureUnlessAnotherEdgeReadIt` in `edge/ingest/direct`.
