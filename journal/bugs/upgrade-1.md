# upgrade-1: a hold that was set during HQ's rolling upgrade was lost

**Found by** an independent test of the operator's tools.

**It showed** with two of three machines upgraded from 0.1.0. A hold at the old machine, and one at a new machine whose alert the old one then acknowledged, were both confirmed. Retention deleted both snapshots.

**Cause.** New machines read the old release's table of reviews only as they started. And a release drops the fields that it doesn't know from each row that it rewrites.

**Fix.** That table is followed, and each deletion is conditional on it. New machines refuse reviews until every machine has said that it runs this release: see [the gates](../mixed-releases.md). So a hold must wait for the end of the upgrade.

**Not taken.** Writing a hold in both places. 0.1.0 has one review for all of a snapshot's alerts, 0.2.0 reads that only as it starts, and their heartbeats can't be told apart.

**Test.** `TestHeadquartersIsUpgradedOneMachineAtATime`, in `internal/testbed/releases`, which runs the real earlier releases, and `TestRetentionSparesAHoldThatRelease010Stored`, in `internal/hq`.
They take the place of the script that found it, which counts the refused hold as lost.
