# verge-7: a part of an OPC UA backlog passes for all of its span

**Found by** reading, for [verge-1](verge-1.md). It was not seen on real processes.

**Cause.** A backlog of over a million readings comes in parts, and a server may empty its queues one node at a time. The writer called each part's whole span read and kept.
The standby then let go of that time. If the writer died before the last part, the other nodes' samples were lost.

**Fix.** A span counts only with all its parts, and lacks whatever one of them did. Parts are now common, since one is delivered after each second of gathering.

**Test.** `TestASpanIsKeptOnlyWithAllItsParts`.
