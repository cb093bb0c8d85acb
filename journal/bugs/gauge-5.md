# gauge-5: one slow path between two edges keeps gateways out of an idle edge

**Found by** an independent test of the fix for [brink-1](brink-1.md), which caused it. What one edge sent to another took 1.2 s. Ten gateways wrote once a second, each time on a new connection, and 77 of 116 writes got 503.

**Cause.** The door took any round trip of over a second for a queue of work, and let in one connection for each.

**Fix.** An edge owes answers only if it has also taken 32 kB of backlogs since the round trip before last began (`edge/ingest/door.go`). Every resend is a backlog, so the loop that the door is for still closes it.

**Test.** `TestASlowPathKeepsNoLiveGatewayOutOfAnIdleEdge`. The door's other tests now send backlogs of a real size.

**The rest.** While such an edge did take in backlogs, it still let in one connection for each round trip, and 71 of 100 live writes got 503.
A line write on a new connection now takes a turn at the gate, which a live one gives back at once. On the other protocols, a newcomer whose first samples are live lets the next one in.
`TestLiveWritesOnNewConnectionsGetPastABacklogOnASlowPath` and `TestLiveGatewaysFollowOneAnotherIntoAnEdgeThatOwesAnswers` fail without that. It was not played on real processes.

A batch or MQTT gateway with a backlog still takes a round trip of its own, and so does one that sends nothing. Those behind it wait for that.
`TestKnownALiveGatewayWaitsForNoOthersBacklogAtTheDoor` is expected to fail: a live gateway waits 18 s behind five.
Until it is let in, nothing shows whether a gateway is live. Batch gateways could take a turn at the gate instead, as line writes do. That was not built, since a batch that waits too long goes without one, which is the loop that the door ends.
