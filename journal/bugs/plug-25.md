# plug-25: parked data is given up while one of its disks is only away

**Found by** an independent test of the clients and connectors.

**How it showed.** One edge was off and another wiped. The parked data that lay on those two was refused for good, though the first came back with it.

**Cause.** A read of the logs counted as whole unless two edges were away. A new disk passed for one that had answered.

**Fix.** It is whole only if no edge's return can bring more: not with one away that no census has made up for, and another replaced, retired or reporting a loss (`keep/whole.go`). All callers of `GatherWhole` go by that.

**Not chosen.** `MayHaveLostThrough`. It is also true when both disks are gone for good, and then nothing should wait.

**Test.** `TestAReadIsWholeOnlyIfNoEdgesReturnCanBringMore`. Its cases of one away with one new or damaged fail by the old rule.

**Cost.** Refusals of parked data, and the voiding of a QoS 2 copy, wait until that edge returns or is retired.
