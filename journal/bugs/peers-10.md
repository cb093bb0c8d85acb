# peers-10: each failed start leaves a session on the controller

**Found by** an independent test against stand-in controllers.

**It showed** on a server that hung up while nodes were added. It had 20 sessions after 25 s.

**Cause.** The session was closed over the dead channel.

**Fix.** If that gets no answer, it is closed over a new one.

**Test.** `TestTheSecureChannelAgainstNodeOPCUA` in `edge/ingest/opcua`.
