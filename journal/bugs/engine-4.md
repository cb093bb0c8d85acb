# engine-4: with one broken path, a dead edge keeps its turbines

**Found by** an independent test of the engine, on real processes. Two edges of four could not reach each other, and a third was killed. The ledger still committed, but 3 of 8 turbines had no alert, and no acknowledgement.

**Cause.** `View.Next` wanted a majority in which all reach one another. The ledger needs only a majority that reaches the leader.

**Fix.** A view needs a leader that hears most of the farm, and two edges that can work together. A live edge that reaches all the other live ones is led, though those are few. Where no view can be made, [engine-3](engine-3.md) applies.

**Tests.** `TestADeadEdgeLosesItsTurbinesWhateverAilsTheRest/broken_path`.

**Cost.** Two edges may then have all of a larger farm's work.
