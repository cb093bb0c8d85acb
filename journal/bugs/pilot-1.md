# pilot-1: after an edge's planned restart, Mosquitto's client never connects again

**Found by** a pilot with real clients.

**How it showed.** `mosquitto_pub -l` went on running, and sent nothing.

**Cause.** The edge closed the socket with no close_notify. OpenSSL 3 calls that an unexpected end, which libmosquitto takes as fatal. On MQTT 5, a DISCONNECT stops it too.

**Fix.** Every end sends close_notify, and waits 0.1 s at most for that. An edge that only wants a resend sends no DISCONNECT.

**Test.** `TestAConnectionEndsAsTLSSays`.

**Cost.** An MQTT 5 client isn't told why it must resend. A killed edge can send nothing, so such a client needs its own retry for that.
