# peers-9: requests are larger than an OPC UA server allows

**Found by** an independent test against stand-in controllers.

**It showed** with a limit of 32 KiB and 500 nodes, of which none was read.

**Cause.** The server's limits were not kept.

**Fix.** The channel refuses a request that passes the message's, the chunks' or the session's limit, and that is then halved.

**Test.** `TestTheSecureChannelAgainstNodeOPCUA` in `edge/ingest/opcua`.
