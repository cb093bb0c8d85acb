# cable-7: a bridge's move makes Sparkplug switches unknown, though nothing is lost

**Found by** an independent test of the clients and connectors.

**How it showed.** A door was open for 35 s, and the bridge's edge was killed in the middle. Every message arrived, but the door was unknown for 6 s, so `for 25s` raised nothing.

**Cause.** Only historical values voided the doubt at a connection's end, and no edge knew the last connection's `seq`.

**Fix.** A bridged node's numbers are logged beside one of its switches (`field/numbers.go`). If they go on unbroken until its rebirth, each device's birth voids the old connection's doubt of its own sensors (`mqtt/moved.go`).

**Not chosen.** Flagging that data as history. That voids the doubts of all the gateway's nodes on the turbine, a dead one's too.

**Test.** `TestASwitchIsKnownThroughABridgesMoveOnlyIfNoMessageIsMissing`.

**Cost.** One more small log entry for each write of a bridged node that has switches, and two looks in the logs for each turbine at a move. Neither has been measured.

**No fix is possible for what is left.** A node that sends nothing during the move gives the same input as one whose pulse the bridge's full queue has dropped, since a birth begins its numbers anew.
Its switches are unknown for that time, and the record says so. `TestKnownAQuietNodesSwitchIsKnownThroughABridgesMove` is the expected failure.
