# socket-8: an OPC UA node that is deleted and added again is never read

**Found by** an independent test of the connectors, with node-opcua.

**How it showed.** The sensor had one bad sample and then none, with no refusal shown, until a new session.

**Cause.** Only a refusal to create an item counted. The standard has a server resume an item whose node is back, and node-opcua does not.

**Fix.** `BadNodeIdUnknown` or `BadNodeIdInvalid` in a notification is a refusal too. The item is deleted, and asked for again.

**Test.** `TestANodeThatIsDeletedIsReadOnceItIsBack`.
