# summit-1: past the limit of remembered alerts, a true alert is withdrawn

**Found by** an independent test of the limits.

**How it showed.** An edge that was alone showed a true alert, and died. The farm then forgot a later alert of that rule and turbine. On the edge's return its alert was withdrawn, as one of a changed rule.

**Cause.** A task judges nothing before an alert that is forgotten. The ledger found no task for the notice's time, and knew only one reason for that.

**Fix.** Such an alert is `unjudged`. A stored command's meaning must not change, and 0.6.0 applies the same entries during an upgrade.
So the proposer gives the notice the form of one from before the ledger's start, which every release takes as it is told (`edge/state/unjudgeable.go`). That needs an earlier time in its finding, which decides only with whom it shares a snapshot.

| Not chosen | Why |
|---|---|
| A flag on the command | Edges of the two releases would give the alert different standings |
| Overrule the withdrawal in the same command, as after a restore | The farm's feed would show the withdrawal, and the alert would say that disk images had cleared it |

**Not covered.** A notice that is on its way to the ledger just as the later alert is forgotten, or one that an edge of 0.6.0 proposes, is still withdrawn.

**Test.** `TestAnAlertThatWasShownBeforeAForgottenOneIsUnjudged`. The finder's story passes on real processes, with the alert's record.
