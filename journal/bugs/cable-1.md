# cable-1: a Go gateway restates a switch's old value after an import

**Found by** an independent test of the clients and connectors.

**How it showed.** An import gave a switch a new id, and the program looked it up again. The value then flapped between its old and new state, which raised a false alert and lost a true one.

**Cause.** The client kept the two ids apart, and went on restating the old one's last value. The farm files both under the new id.

**Fix.** The client finds a sensor's ids by tag or name, and restates only the one that the program used last.

**Test.** `TestOnlyTheLastIDOfASwitchIsRestated`.

**Not chosen.** Handing back the old id. That fails where the set has grown, or its unit has changed.
