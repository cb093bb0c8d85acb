# stalled-build: an upgraded edge that judged nothing kept its turbines for five minutes

A trial of running the fleet found it, with a build whose tasks take no input. Alerts came up to 11 minutes late.

**Cause.** A trial failed only at its end, since a sound program may need minutes to catch up.

**Fix.** It fails as soon as most of the edge's tasks have not moved for a minute while the ledger works. Tasks that are behind but move keep all their time.

**Test.** `TestAProgramWhoseRulesStandStillGoesBackAtOnce`, `TestAnEdgeStandsStillOnlyIfMostOfItsTasksDo`.

**Cost.** Those turbines' alerts are still over a minute late. The check is in the program on trial, so one that breaks the check too is left to the launcher's limit.

**A second fix.** The minute is for tasks that may be waiting: for a gateway, for a fetch, or for a processor. If most have had input for 8 s, wait for none of those, and not one of them has moved, the trial fails then (`Runner.Owing`).
A build that spins, or whose source stages or fetches hang, still gets the minute: `TestKnownAnEdgeWhoseTasksGetNoInputIsFoundOutInSeconds` is an expected failure.

**A wrong guess:** that the ledger alone could tell in 10 s, as the expected failure had it. A task that waits for a gateway's flush looks the same there. `TestAnEdgeThatJudgesNothingIsFoundOutInSeconds` has the same limit, and gives the check what tasks owe. `TestOnlyATaskThatLeavesItsInputAloneIsOwing` is for that. No broken build was played on real processes.
