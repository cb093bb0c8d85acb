# change-5: a Sparkplug node's death is ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** A node died after its edge had been killed, or just after a message with a historical metric. Its values held for good, with no `silent` alert, and records were complete.

**Cause.** Only the process that had a connection logged its end. And any history within 3 s of a death voided the doubt, also history from before it.

**Fix.** History voids only a doubt from before its own arrival. A birth's entry names the process that took it. Before each carry, and whenever edges come or go, a group's primary doubts the births of any process that is both out of reach and out of the view (`source/orphan.go`).
An edge that the farm has dropped and taken back asks its nodes for rebirths.

**Cost.** When an edge dies, the report-on-change values of its nodes are unknown for the second or so until their next births, and records of that time are partial. They were complete before, by luck: a change at QoS 0 in that time is lost.
The simulation's check of reasons now allows that gap around an edge's fault.

**Two worlds.** A JSON will goes with its edge, and its gateway may have died or stayed connected. The value is unknown and silent from then, as a birth's is.

**Tests.** `TestAWillOnAnEdgeThatIsAwayLeavesTheValueUnknown`, `TestHistoryFromBeforeADeathDoesNotUndoIt`, `TestABirthEndsWithTheEdgeThatTookIt` and `TestAnEdgeThatWasDroppedAsksForNewBirths`.
