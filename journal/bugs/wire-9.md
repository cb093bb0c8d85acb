# wire-9: a Sparkplug death counts from its arrival, so a dead device's record is complete

**Found by** an independent test of the clients and connectors.

**How it showed.** A DDEATH came 30 s late, or a broker sent the will after its keep-alive. The dead time was complete, with an old value.

**Cause.** The doubt was dated by the arrival.

**Fix.** A death counts from its own time. A will has none, so values are unsure from the node's last message, or 90 s before it came. They were first made unknown there, which gave [plug-2](plug-2.md).

**Test.** `TestADeathThatComesLateCountsFromBeforeItsArrival`.

**Cost.** The edge can't see a node's keep-alive, and one of over a minute still leaves some dead time known.
