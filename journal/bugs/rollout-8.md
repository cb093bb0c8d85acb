# rollout-8: after a failed or undone upgrade, a replaced edge didn't catch up

An independent test of the operator's tools found it.

**Cause.** A farm has one order, and one to go back installs nothing.

**Fix.** Once a farm has gone back and its edges differ, headquarters orders the latest release that an order has brought to one of them, if it has the package.

**Test.** `TestANewEdgeCatchesUpWithAFarmThatHasGoneBack`.

**Cost.** None.
