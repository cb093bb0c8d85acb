# keep-2: a goodbye at a cut-off edge leaves its switch unknown for good

**Found by** an independent test of the core, on real processes.

**It showed** as missed alerts, after a client with a JSON will had said goodbye to an edge that was cut off for 5 s.

**Cause.** The others had doubted the connection's values. Since [last-1](last-1.md) a goodbye ended no doubt, and a closed connection can't vouch again.

**Fix.** A goodbye logs `Unbind`, which names its connection's birth, and ends the doubts about that birth alone. The time between stays unknown.
I first had the reader find the birth by its process. A feed forgets old births, so it then disagreed with a read, which a drawn property showed.

**Tests.** `TestAGoodbyeEndsTheDoubtAboutItsOwnEdge`, and `TestAValueOutlastsItsEdgeOnlyAfterAGoodbye`, which draws a connection's life. The script that found it passes.
