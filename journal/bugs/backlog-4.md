# backlog-4: a backlog at QoS 0 can lie unread for seconds

**Found by** an independent test of the [gate](../backlogs.md).

**It showed** when a gateway sent 1.5 MB at QoS 0 beside other backlogs, and connected again with its client id. The tail was never judged, since a connection that is taken over was read for only 100 ms more.

**Fix.** Such a connection is read until its backlog pauses for a second. `TestATakeoverLosesNoBacklogThatLayUnread` in `internal/edge/ingest/mqtt` holds that.

**Left.** Promise 10 counts such a sample as taken 1 s after it arrives. While the farm is behind, it waits in the socket for longer, 6 s in that test, and is lost if its edge dies or the connection breaks.
A ping waits behind it, so a client can also pass its keep-alive. To log it unread, on two disks, would end both.
`TestKnownABacklogAtQoS0IsTakenWithinASecond` is expected to fail.
