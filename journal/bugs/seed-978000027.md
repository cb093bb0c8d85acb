# seed-978000027: an alert just after an import stayed provisional while an edge was dead

**Found by** a sweep of the simulation.

**It showed** with starved edges, an import, and then one edge off for good. A silence that began before the import was still provisional eight minutes later.

**Cause.** An alert that looks back beyond an import waits for the earlier task's last word. That task had judged a time in which the dead edge may have heard the source.
It keeps such a span in its waiver's doubts until the edge returns, so that a successor looks again. The heir took those for reviews that were due, and had no limit on that wait. Any rule could meet it, given a hole that an absent edge may fill.

**Fix.** While an edge is down, the heir gives up on those doubts after three minutes, as it does on a hole of its own, and names the holes (`bequestTo` in `flow/inherit.go`).
It still waits for a doubt that bears on it and lies in no hole.

**Not chosen.** To tell the two sorts of doubt apart in the waiver. That is an array of fixed length in the ledger, which 0.6.0 must read.

**Test.** `TestAnAlertAfterAnImportGivesUpOnAnEdgeThatStaysAway` failed without it, and the seed is in `once_failed.txt`.
