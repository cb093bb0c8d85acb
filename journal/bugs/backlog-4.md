# backlog-4: a backlog at QoS 0 can lie unread for seconds

**Found by** an independent test of the [gate](../backlogs.md).

**It showed** when a gateway sent 1.5 MB at QoS 0 beside other backlogs, and connected again with its client id. The tail was never judged, since a connection that is taken over was read for only 100 ms more.

**Fix.** Such a connection is read until its backlog pauses for a second. `TestATakeoverLosesNoBacklogThatLayUnread` in `internal/edge/ingest/mqtt` holds that.

**The rest.** Promise 10 counts such a sample as taken 1 s after it arrives. While the farm was behind, it waited in the socket for longer, 6 s in that test, and was lost if its edge died or the connection broke.

| | Option | Why not, or why |
|---|---|---|
| A | No gate at QoS 0, as in 0.3.0 | Not built. Live samples wait behind all of it. And an edge that can't decode as fast as gateways send still has megabytes in each socket |
| B | Log it undecoded on two disks, and decode it in turn | Not built. Another edge would need the session's aliases to take it over. It is a second log, and a flood can outrun that too |
| C | Bound what can arrive unread, and read that by a deadline, with or without a turn | **Chosen.** A and B would each need that bound as well |

**Fix.** An MQTT socket holds 64 kB, where Linux would grow it to megabytes. So a packet can't have arrived before the reader was within 128 kB of its end, and it waits for a turn only until 0.7 s after that.
That applies once a connection has used QoS 0. Until then it is read up to 2 MiB ahead, so that a first such message is seen behind others.
`TestEachMessageAtQoS0IsTakenWithinASecondWhateverLiesBeforeIt` holds each message to the second.

The first version no longer knew that it was behind when it was too slow to wait at all: 0 of 132 entries were marked as paced. A packet's wait for the decoder now counts too.

**What it costs.** Each such connection gets about 200 kB/s whatever else waits. With six backlogs, in virtual time, a live sample waited 0.29 s.
What the farm can't take stays in the gateway's own socket, and a ping still waits behind that.

On real processes, 24 gateways each sent 7 MB to one edge, which was killed 3 s later. Before, it had lost about three quarters of what its TCP had acknowledged a second earlier. Now it had all of that. Each was run once.
