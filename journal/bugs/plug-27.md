# plug-27: a change in the same write as a step back leaves the old value with no mark

**Found by** an independent test of the clients and connectors.

**How it showed.** One write had a step back of an hour, and a change just after it. A complete record had the old value, and no mark.

**Cause.** A write's lag is that of its highest heartbeat, which was from before the step. So the change passed for a backlog's.

**Fix.** A change is also marked if its write's last heartbeat lies further back than a backlog's would (`pulse.fell`). The value is then `order_unknown`, as for a change in the next write. It is not moved: only a gateway that is declared `oldest-first` proves a step in one write.

**A second fix.** A marked change still missed its alert, as did any in the 3 s before heartbeats prove a step. The edge now remembers those changes, and at that proof proposes the step's offset for each that fits it (`field.followEarly`). Their primary then moves them (`dating.cameJustBefore`).

**Tests.** `TestAChangeInTheWriteOfAStepBackIsMarkedAndThenMoved` and `TestChangesFollowTheirHeartbeatsStepBack`. Both used to accept the mark for good, and now want the value at its true time. On real processes the finder's story rings on time.

**Cost.** An edge that has not heard the gateway before also marks an old change in a write whose heartbeats come newest first.

**Left.** If the gateway moves to another edge within those 3 s, the change stays marked: `TestKnownAChangeJustBeforeAStepBackIsProvedAtAnotherEdgeIsMoved`.
