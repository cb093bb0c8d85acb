# ops-10: in HQ's rolling upgrade, an old machine stripped every webhook's format and filters

**Found by** an independent test of the operator's tools.

**It showed** when a Slack webhook was added at an upgraded machine, and retention then set at one on 0.1.0.

**Cause.** The policy is one record, which each machine rewrites whole.

**Fix.** Upgraded machines refuse changes of it until all run this release: see [the gates](../mixed-releases.md).

**Test.** `TestHeadquartersIsUpgradedOneMachineAtATime`, in `internal/testbed/releases`.
