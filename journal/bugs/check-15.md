# check-15: a quiet Sparkplug node is asked for its birth only at its next packet

**Found by** an independent test of the fixes. The fix of [change-5](change-5.md) caused it.

**How it showed.** An edge stood still for 4 s, and the connection of a node with a keep-alive of 60 s lasted. The node's values were unknown for 48 s, and a gated rule missed its alert.

**Cause.** The farm doubts a dropped edge's births at once, but the edge looked at its own standing only when it read a packet.

**Fix.** A connection with Sparkplug nodes also looks after each 250 ms without a packet. That sends a request which was put off for coming within 5 s of the last, too. Looking doesn't count as hearing the node.

**Cost.** A timer for each such connection. A quiet node that doesn't answer is asked every 5 s, as a busy one is.

**Tests.** `TestAQuietNodeIsAskedForItsBirth`.
