# live-first: a gateway that sends live samples first never gets to its backlog

**Found by** the scenario `long-backlog`. With 27 turbines, several line gateways had sent next to nothing of their backlog four minutes after the return, while the edges used half of their cores.

**Cause.** Such a gateway sends a part of its backlog only if an answer comes before its next live message is due, which is every 100 ms. An edge takes up to 80 ms over a live entry, to share frames and syncs, unless its gateway shows that it is waiting: by sending again within 10 ms of an answer.
One that needed 20 ms to make and send a message never showed that. It got the slow answers, and so never had time for its backlog.

**Fix.** Both holders answer at once while a lane's live samples have leapt over a gap that is yet to be filled, or old entries come between them (`edge/keep/backlogs.go`).

**Test.** `TestAGatewayThatSendsLiveSamplesFirstGetsToItsBacklog`. Before, it sent none of it.

On real processes, 18 of 27 turbines were cut off for 90 s. 100 s after their return, 9 gateways were still behind without this fix and the one below, and 4 with both. Those are single runs on a crowded computer.

**Cost.** Each entry of such a lane has its own frames and sync: for 30 s after any gap of over 5 s, and while its backlog lasts.

**Wrong guess.** That the edges were short of processors, or that reviews took them. Their goroutines showed writes that waited, and logs and links that were idle.

**After a blackout** it showed again, in `stages`. Edges that have just started see no leap, so a gateway that needs over 10 ms to make a message passed for patient as before.
One now counts as waiting if a message has only samples that it had before the last answer (`edge/keep/pace.go`). An edge takes all time before it first heard a lane for a gap, and keeps a processor for the lane's live entries while parts of a backlog come between them.
Without that, `TestALiveFirstGatewayGetsToItsBacklogAtEdgesThatHaveJustStarted` sends none of its backlog in 30 s.

**Left.** A gateway whose round trip takes over its interval for other reasons still gains nothing. It needs a second connection. On three full edges whose host withheld 15%, trips took 110 to 130 ms, and those gateways were further behind after a minute than at their return.
Other work is then ahead of each hop, and Go has no priorities ([the-gate](../the-gate.md)).

**Found on the way.** A message of a backlog was meant to leave each report-on-change kind one notice for each second that it has. One that went sensor by sensor across a second's end left two for each sensor, and carries and reports spent a fifth of the edges' time on those.
It now leaves at most two for a second (`edge/ingest/field/replays.go`): `TestABacklogsMessageLeavesAFewNoticesHoweverManySensorsItHas`.
