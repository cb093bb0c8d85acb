# wire-3: after a bridge changes edge, a quiet Sparkplug node stays unknown

**Found by** an independent test of the clients and connectors.

**How it showed.** A gated alert was missed, and no rebirth was asked for.

**Cause.** An edge asked only the nodes that had sent on that connection.

**Fix.** The ledger notes the nodes of each client that subscribes to the commands of any node. Its next connection asks them all.

**Test.** `TestABridgeThatHasMovedIsAskedForItsQuietNodesBirths`.

**Cost.** The bridge must keep its client id. A node that has gone with no death is asked every 5 s.
