# caveat-23: An OPC UA node that appears 10 s after the connection is not read

**Found by** an independent test of the manual's stated limits.

Its alert had not come after 90 s. Coverage does say `blind`. Cause: `subscription.monitor` (internal/edge/ingest/opcua/items.go) asks once.

**Open.** No fix is in force.
