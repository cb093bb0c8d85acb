# caveat-23: an OPC UA node that was refused once stays unread

**Found by** an independent run of the manual's stated limits.

**It showed** when a node appeared 10 s after the connection. Its alert had not come after 90 s.

**Cause.** Nodes were asked for once.

**Fix.** Refused nodes are asked for again within 10 s, after reading the namespaces anew.

**Test.** `TestARefusedNodeIsUnreadUntilTheServerHasIt` in `edge/ingest/opcua`.
