# seed-63000126: a source's own gap was put down to a dead edge

**Found by** the simulation, as commit 54bb2522 draws that seed.

**It showed** with one edge of three off for good, and another stuttering. A rebooted gateway's gap stayed `edges_away`, though no edge ever had those samples.

**Cause.** The leader's alerts stayed pending for over 10 s, so headquarters handed them back, and that reached the ledger before the leader's own commit.
The ledger takes an alert that is handed back as a sign that the absent edges were at work ([engine-2](engine-2.md)).

**Fix.** The leader marks a command as handed back only if it has an alert, or an end, that this edge did not know of. The command's meaning is unchanged.

**Not chosen.** To let the checker accept `edges_away` whenever one edge is gone. The farm had what it needed to know better.

**What that left.** An alert that only another live edge had still counted as a sign. That seemed a narrow race, but needs only a lost quorum: the old leader keeps the link, and the other edge tells headquarters as a messenger.
And one unknown alert made signs of all in its command.

The leader now asks every edge that is not down, and waits for its answer or its drop (`uplink/handedback.go`). Only what none of them has is marked, in a command of its own. An edge of 0.5.0 counts as having nothing.

**Open.** Of five edges, one may be dead and another parted while the rest have a quorum. The alert is then rightly a sign for both, but stays one for the dead edge after the other has returned.
To end that when the alert is confirmed would take back an end that only an absent edge has seen. It needs the returning edge's word of which alerts it had, and so a new entry in the ledger.
A smaller way was looked for: to keep the sign for alerts, and drop it only for gaps, once another edge is back and the alert is confirmed with nothing missing. But the ledger does not show whether the alert's end was judged again or taken as given.
So that could call a gap `source_silent` though an absent edge has its samples, which is worse than to say that it may have them.

**Test.** `TestOnlyNewsFromHeadquartersShowsThatAnAbsentEdgeWasAtWork`, on the uplink and the ledger's state. Sixteen stories of a whole farm, with slow disks or stutters, did not bring the race about.
`TestAnAlertThatALiveEdgeHasPutsNoGapDownToADeadOne`, `TestAnAlertThatAnotherLiveEdgeHasIsNoNews`, and for what is open `TestKnownAPartedEdgesReturnClearsADeadOneOfAGap`.
