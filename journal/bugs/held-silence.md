# held-silence: silences ring for gateways that the farm holds back

**Found by** the runs for [brink-1](brink-1.md), with each edge at a quarter of a core for three minutes.

**How it showed.** 133 provisional silences were raised for gateways that had samples to send, against 163 before that fix. The runs ended before they showed whether those are withdrawn.

**In the simulation** they are confirmed. A gateway that waits for each answer sends nothing while an overloaded farm owes it one, and `silent` goes by arrivals.

**On real processes** one ordinary fault is enough. A gateway with a long timeout waits out its edge's freeze of 30 s, and its silence was confirmed.

**Cause.** The farm knew only when it listened for all gateways at once.

**Fix.** Each edge notes whom it holds back (`edge/ingest/holds.go`), and lists that in the ledger before it accounts for that time.

| Held back | When |
|---|---|
| The kinds of which one gateway has sent samples | One wait has lasted for 1 s, at the door, at the gate or for an answer, and its periodic samples have not kept pace with the clock. That lasts until they do, or for as long again, up to 10 s |
| The same | It has stayed with an edge through a freeze, and had sent meanwhile |
| A twin's | Two edges hold it back |
| All | Half of the edges are crowded, get no answer from the ledger in time, and have lately been slow to open a connection. In the first story, no handshake ever ends, so no edge learns who is waiting |

A silence that falls due in a hold waits for its end, and coverage lists that time. One that was found before the ledger knew is judged again, and is not announced while the hold may be going on (`edge/flow/held.go`).
Holds are stored among the readers' outages, under causes that 0.6.0 keeps and passes over. So no format has changed.

| Not chosen | Why |
|---|---|
| Start the count afresh, as after a blackout | A second's wait every ten minutes would keep `silent for 1h` from ever ringing |
| Pause the count | How far back a review must read would have no bound |
| Take any slow handshake for a hold | A port scanner would end all silences |
| Let one starved edge speak for all gateways | One slow edge would make every true silence late |
| List each hold as late input | Every task of silence would be reviewed each second, just when the farm is behind |

**The first version hid true silences,** with no fault at all. An independent test found that within an hour. Short waits added up if they followed each other closely, and only a periodic sample ended them.
So a gateway of 19 changes a second was held back for good. One that had brought no known sensor stood for the whole farm, and any other for whole lanes, which it may share.
Now only a single long wait counts, and only for kinds of which some edge that held the gateway has had its samples. The finder's stories pass on real processes, and `TestWhenAGatewayIsHeldBack` has their cases.

**Two more of its own,** from the same test.

- One token may have a connection for each turbine. A wait at one edge held all of them, so a hold is now for the turbines that the gateway has sent that edge. Only their kinds add up over edges.
- A task that moved during a hold took its own start for the silence's. A run now reads from before the hold: `TestASilenceWaitsOutItsHoldAndKeepsItsStartIfItsTaskMoves`.

**Cost.** A true silence waits too, if its gateway is held back or all are. With all edges stopped for 1.7 s at a time, a dead gateway's came 29 s later than before. One that ends within the hold raises nothing.
A gateway that falls further behind for good, while each answer takes over a second, has its dead sensors' silences put off for good.
A silence can still be shown as provisional while its edge is frozen, or the farm has no quorum. It is then withdrawn.

**Not covered,** by reading. An edge that restarts before there is a quorum forgets the holds that it had not listed. The ledger keeps a gateway's last 256.
A backlog that falls behind through many waits of under a second is no hold, nor is a wait at the door by a gateway that no holding edge knows. Nor is a bridge's turbine that it has not yet sent to the edge at which it waits. A sensor can then still seem silent.
Connections that share a token and a host pass for one gateway. So one that waits can put off another's silence, if both have sent for one turbine, or to one edge.

**Tests.** `TestAGatewayThatTheFarmHoldsBackIsNotSilent` and the two stories beside it, `TestWhenAGatewayIsHeldBack`, `TestWhoseSilenceAHoldPutsOff` and `TestAGatewayThatWaitsOutAFreezeWasHeldBackUnlessItHasLeft`.
The simulation's pause only holds a machine's network, so the freeze was played on real processes: confirmed before, and withdrawn now.
The simulation's check takes a listed hold only where a farm in trouble kept a sample of that turbine unanswered for a second, or of any in an overload (`mayBeHeld`), and wants the silence at its end.
An independent reader found that it first added up all gateways' short waits, and that all three checkers let any gateway's wait excuse any silence. Both are mended.
`TestKnownABacklogThatFallsBehindThroughShortWaitsIsHeldBack` is an expected failure.
