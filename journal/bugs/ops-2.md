# ops-2: after a restore was cut short, HQ started empty, and swallowed the farms' snapshots

**Found by** a later test of the operator's tools.

**It showed** when `restore` was killed and the service started. It acknowledged an alert's samples, which were gone after the proper restore.

**Cause.** A folder with no index was taken for a new one, and nothing recorded that the machine had had an archive.

**Fix.** A restore marks its folder until it has finished, and the service refuses such a one. And a machine that was set up by `init` or `join` founds no second group: see [ops-3](ops-3.md). An HQ machine with hand-written settings now notes its group in the same way.

That note is lost if `credentials` come from a copy that is older than the first start, and nothing on the machine can then tell it from a new one. A farm can: it runs a configuration that this HQ never gave out. So an HQ whose catalogue lacks such a farm takes its alerts, and asks for none of its samples.

**Tests.** `TestARestoreThatWasCutShortIsNotTakenForAnEmptyArchive` in `internal/hq/archive`, `TestAHeadquartersSetUpByHandDoesNotStartEmpty` in `internal/cli/install`, and `TestAnEmptyHeadquartersLeavesAFarmItsRulesAndSamples` in `internal/hq`.
