# seed-63000126: a source's own gap was put down to a dead edge

**Found by** the simulation, as commit 54bb2522 draws that seed.

**It showed** with one edge of three off for good, and another stuttering. A rebooted gateway's gap stayed `edges_away`, though no edge ever had those samples.

**Cause.** The leader's alerts stayed pending for over 10 s, so headquarters handed them back, and that reached the ledger before the leader's own commit.
The ledger takes an alert that is handed back as a sign that the absent edges were at work ([engine-2](engine-2.md)).

**Fix.** The leader marks a command as handed back only if it has an alert, or an end, that this edge did not know of. The command's meaning is unchanged.

**Not chosen.** To let the checker accept `edges_away` whenever one edge is gone. The farm had what it needed to know better.

**Limits.** An alert that only another live edge has still counts as such a sign. Edges tell each other within a second of meeting, and headquarters first hands back 10 s into a connection.

**Test.** `TestOnlyNewsFromHeadquartersShowsThatAnAbsentEdgeWasAtWork`, on the uplink and the ledger's state. Sixteen stories of a whole farm, with slow disks or stutters, did not bring the race about.
