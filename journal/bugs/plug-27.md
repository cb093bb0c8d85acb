# plug-27: a change in the same write as a step back leaves the old value with no mark

**Found by** an independent test of the clients and connectors.

**How it showed.** One write had a step back of an hour, and a change just after it. A complete record had the old value, and no mark.

**Cause.** A write's lag is that of its highest heartbeat, which was from before the step. So the change passed for a backlog's.

**Fix.** A change is also marked if its write's last heartbeat lies further back than a backlog's would (`pulse.fell`). The value is then `order_unknown`, as for a change in the next write. It is not moved: only a gateway that is declared `oldest-first` proves a step in one write.

**A second fix.** A marked change still missed its alert, as did any in the 3 s before heartbeats prove a step. The edge now remembers those changes, and at that proof proposes the step's offset for each that fits it (`field.followEarly`). Their primary then moves them (`dating.cameJustBefore`).

**Tests.** `TestAChangeInTheWriteOfAStepBackIsMarkedAndThenMoved` and `TestChangesFollowTheirHeartbeatsStepBack`. Both used to accept the mark for good, and now want the value at its true time. On real processes the finder's story rings on time.

**Cost.** An edge that has not heard the gateway before also marks an old change in a write whose heartbeats come newest first.

**A third fix.** All that was in one edge's memory, so a move within those 3 s lost the proof. Heartbeats that hold a new lag now have their edge ask the logs (`field/recall.go`).
They went back if heartbeats had come on time for later stamps, have ceased to, and had those very stamps too. The same look finds the changes that came meanwhile, for up to 30 s.

It showed a worse case: a change that came after the step and before the next heartbeat kept the old value with no mark, even on one edge. That is now moved too.

| Not chosen | Why |
|---|---|
| A note in the ledger as soon as heartbeats go back | It misses a gateway that restarts with its clock set back, and picks another edge |
| Any change of the last 30 s whose lag fits | A poll repeats an old change, whose age passes through every lag |

`TestAChangeFollowsAStepBackThatAnotherEdgeProves` has the former expected failure among its 12 stories. `TestLateHeartbeatsAtAnotherEdgeAreNoStepBack` has four delays that look alike.

**Its cost.** One write waits for up to two looks in the logs, of 0.5 s in all, each time that such a gateway's heartbeats settle at a lag of over 2 s.

**A fourth fix** replaced the third's test for going back. That went by the spans of signs of life, in which a late heartbeat may count at its arrival. So across a move it missed a step of 2 to 5 s, and it left out twins, whose legs may lag.
Each heartbeat's sign now has its source's time, as a twin's had, and a twin's has its leg too. The new edge hears the logged ones again, by the code that hears live ones (`replay`).
`TestAChangeFollowsASmallStepBackThatAnotherEdgeHears` was the expected failure, and now has 20 stories. `TestHeartbeatsThatComeAgainAtAnotherEdgeAreNoStepBack` has three that look alike.

**Its cost.** About 6 bytes more for each heartbeat and report-on-change kind. An edge of 0.6.0 logs no such times, so a step is not proved across a move from one.

**The limit.** If the first heartbeat at the new edge has just the time of one at the old, and goes back by up to 5 s, it is taken for a resend, which a move commonly brings. That needs a step of whole beats between the last heartbeat and the move.
An independent reader saw that the input can differ all the same: a new change that lies before its sensor's last is no resend, and only that one misses its alert. It now proves the step (`hasReversed`), if it has come by the one look in the logs, 3 s after the move.
Other changes stay that much early, and are marked: `TestKnownAChangeFollowsAStepBackOfWholeBeatsAtAMove`.
