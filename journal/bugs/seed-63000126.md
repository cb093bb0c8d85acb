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

**What that left.** Of five edges, one may be dead and another parted while the rest have a quorum. The alert is then rightly a sign for both, but stayed one for the dead edge after the other had returned.

**Fix.** The returning edge meets each handed-back alert as it catches up, and knows whether it had that pending (`edge/ownsigns.go`). If it had them all, it says so, once the ledger has heard of its samples.
That is what a live edge's answer would have said before the commit, so gaps no longer go by those signs (`state/signs.go`). Any later sign undoes it. Alerts still go by them, which can only keep one that was seen.

The word is a note, which 0.6.0 keeps and passes over, so no command has a new meaning and no format waits.

| Other option | Why not |
|---|---|
| Drop the sign once another edge is back and the alert is confirmed | The ledger does not show whether its end was judged again or taken as given. A gap could be `source_silent` though an absent edge has its samples |
| Compare only the spans of the edge's own alerts and of the signs | Two edges that were parted singly may have raised theirs in one storm |
| List each sign in the ledger | A storm has 6,000, and two leaders could each add to one list |

**Its reach.** An edge that was away for over 8 MiB of the ledger gets a snapshot, which doesn't say which alerts were handed back. It then explains the signs only if it had every alert of their time.
Nor are they explained if it restarts between its catching up and its word, or if two edges each had some. `edges_away` then stands, which says only that an absent edge may have the samples.

**Test.** `TestOnlyNewsFromHeadquartersShowsThatAnAbsentEdgeWasAtWork`, on the uplink and the ledger's state. Sixteen stories of a whole farm, with slow disks or stutters, did not bring the race about.
`TestAnAlertThatALiveEdgeHasPutsNoGapDownToADeadOne`, `TestAnAlertThatAnotherLiveEdgeHasIsNoNews`, `TestAPartedEdgesReturnClearsADeadOneOfAGap`, which was the expected failure, and `TestAReturningEdgeExplainsOnlyAlertsThatItHad`.

`TestKnownTwoPartedEdgesReturnClearsADeadOneOfAGap` is expected to fail. It takes seven edges, of which three are away, and returns that are 20 s apart. If both return at once, it passes.
