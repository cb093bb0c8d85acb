# stalled-build: an upgraded edge that judged nothing kept its turbines for five minutes

A trial of running the fleet found it, with a build whose tasks take no input. Alerts came up to 11 minutes late.

**Cause.** A trial failed only at its end, since a sound program may need minutes to catch up.

**Fix.** It fails as soon as most of the edge's tasks have not moved for a minute while the ledger works. Tasks that are behind but move keep all their time.

**Test.** `TestAProgramWhoseRulesStandStillGoesBackAtOnce`, `TestAnEdgeStandsStillOnlyIfMostOfItsTasksDo`.

**Cost.** Those turbines' alerts are still over a minute late. The check is in the program on trial, so one that breaks the check too is left to the launcher's limit.

`TestKnownAnEdgeThatJudgesNothingIsFoundOutInSeconds` shows what is left, as an expected failure.
