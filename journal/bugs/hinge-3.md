# hinge-3: one edge had a stopped release installed on its whole farm, and made final

**Found by** an independent test of the fix for [rollout-8](rollout-8.md), which caused it. No release had it.

**How it showed.** Two upgrades had been stopped. One edge then got the first of those releases at the site. With no order, all three ran it within 150 s, and could not go back.

**Cause.** Headquarters had stragglers catch up with any edge's newest release. An edge that was installed at the site keeps no earlier program, which was taken for `final`.

**Fix.** Only a release that an order has brought leads the others (`hq/rollout/farms.go`).

**Test.** `TestANewEdgeCatchesUpWithAFarmThatHasGoneBack`.
