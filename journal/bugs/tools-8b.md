# tools-8b: the upgrade from 0.1.0 began every `for` again, and declared nothing

**Found by** a later test of the operator's tools.

**It showed** as a door that was open for 100 s under `for 80s`, and never rang.

**Cause.** Release 0.1.0 had its timers, and the samples behind them, only in memory ([K8](K8.md)). So nothing shows since when a condition had held.

**Fix.** The alert can't be had, so the rule's coverage declares that time unjudged, for as long as it waits or counts.

**Test.** `TestAWaitThatTheUpgradeBeginsAgainIsDeclared`, in `internal/edge/upgrade`.
