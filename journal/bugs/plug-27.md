# plug-27: a change in the same write as a step back leaves the old value with no mark

**Found by** an independent test of the clients and connectors.

**How it showed.** One write had a step back of an hour, and a change just after it. A complete record had the old value, and no mark.

**Cause.** A write's lag is that of its highest heartbeat, which was from before the step. So the change passed for a backlog's.

**Fix.** A change is also marked if its write's last heartbeat lies further back than a backlog's would (`pulse.fell`). The value is then `order_unknown`, as for a change in the next write. It is not moved: only a gateway that is declared `oldest-first` proves a step in one write.

**Test.** `TestAChangeInTheWriteOfAStepBackIsMarked`.

**Cost.** An edge that has not heard the gateway before also marks an old change in a write whose heartbeats come newest first.
