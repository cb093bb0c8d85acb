# second-1: a step back inside a backlog withdrew a switch's true alerts

**Found by** an independent test of the fix of [retry-7](retry-7.md), on real processes.

**It showed** when a clock that was 20 s fast was put right in an outage. A door's true alerts at 10 s and 29 s were withdrawn or never raised, and a false one at 9 s was confirmed.

**Cause,** by reading. The fix gave the fast run's offset to every change with that run's source times and arrivals. Changes from after the step had both, since they came in the same message.

**Fix.** That change was undone before any release.

**Test.** `TestChangesOnEachSideOfAStepBackInABacklogGoByTheirOwn`.
