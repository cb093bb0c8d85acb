# field-6: Sparkplug through a pool of connections is lost

**Found by** a test with gateways as sites have them.

**How it showed.** A bridge spread a node's messages over eight connections. 3 to 9 of 56 acknowledged samples were kept, or the node was reborn every 5 s.

**Cause.** Births and numbers belonged to one connection, so each saw only gaps.

**Fix.** An edge's connections share a node, and other edges park its messages for the one that has its birth: see [the design](../sparkplug-nodes.md).

**Tests.** `TestANodeIsFollowedThroughAPoolInAnyOrder` and `TestAPoolsNodeEndsWithItsLastConnection`.

**Cost.** On MQTT 5, data that comes before any birth is parked, where it was refused.
