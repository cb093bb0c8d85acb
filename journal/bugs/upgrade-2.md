# upgrade-2: a rule with `is` crashed a farm's edges once they were upgraded

**Found by** an independent test of the operator's tools.

**It showed** with the rule added while the farm was on 0.1.0. That release raised false alerts from it, and after the upgrade every edge panicked at every start, also once the rule was removed.

**Cause.** 0.1.0 committed the rule without the test's `Match`, which it didn't know. The next release trusted what was committed.

**Fix.** An edge checks each plan against its catalogue, and a rule that fails doesn't run. HQ keeps such rules from a farm on 0.1.0, and [sends them whole](upgrade-3.md) after its upgrade.

**Test.** `TestARuleThatLostATestInStorageCostsOnlyItself`, and `TestAnEarlierReleaseGetsNoRuleThatItWouldMisread` in `internal/hq`.
