# twin-order: a lagging leg's copies mark a switch `order_unknown`

**Found by** an independent test of twins and switches, as a lead.

**How it showed.** A twin had only heartbeats, and one leg lagged. Its copy of an older change marked the present value, which was right, as unsure.

**Cause.** That leg's edge sees only late heartbeats, so it says that the change may be of a clock that has stepped back (`Unguided`).

**Fix.** That is ignored on a change which its primary has marked as a lagging leg's. A step back is not marked so, since its own leg has shown life for that time.

**Test.** `TestALaggingLegsCopyLeavesTheOrderOfChangesKnown`. The finder's load was not played again.
