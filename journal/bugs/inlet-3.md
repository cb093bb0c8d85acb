# inlet-3: a hung OPC UA server's switches stay known

**Found by** an independent test of the clients and connectors.

**It showed** when a server froze for 20 s and went on with its sessions. A door's record was complete without its opening.

**Cause.** A message confirmed all the time since the one before. That is right only after a stall of the network.

**Fix.** A server counts as sampling only where it published or dated a reading. In any other pause of over 3 s, values are unknown unless another connection read that time. They are stated again once the server has had a step to report changes.
Judging the first answer after a stall was too early: the backlog may follow it. Subscribing to the server's clock was not built, since it uses up an item and not every server has it.
Where no periodic sensor tells a hang from a stall, values are unsure instead: [anew-2](anew-2.md).

**Test.** `TestAValueIsUnknownWhileItsServerHangs` and `TestAServerThatSampledThroughAStallLosesNothing` in `edge/ingest/opcua`.
