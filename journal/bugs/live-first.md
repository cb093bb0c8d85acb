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

**A third time,** both of those guesses at gaps were replaced. They failed in two ways:

- A gateway that was busy for over 30 s after its return, and whose stamps didn't show that it waited, got slow answers for good.
- A lane had a processor only once its backlog had begun. At full size on separate machines, work on the past filled both cores of each edge, trips took over 100 ms, and none of 31 such gateways had sent any of its backlog after 95 s.

Nothing shows that a gateway has a backlog until it sends some. So all get a chance: for 0.5 s in each 10 s, at the same moment on all edges, every field entry is answered at once, and a gateway that is waiting has a processor.
One that sends old samples is answered at once for 3 s more, and keeps the processor while those gain on the clock. A lane keeps four times, and no gap.

`TestALiveFirstGatewayGetsToItsBacklogWheneverItHasTimeForThat` and `TestWorkOnThePastKeepsNoLiveFirstGatewayFromItsBacklog` sent none of their backlogs before. The second models a full processor in virtual time.
`TestLiveEntriesHaveAProcessorOnlyWhileABacklogGainsBetweenThem` replaces the test of the deleted function, with the same two sources.

**Its cost.** One live entry in twenty has its own frames and sync. A gateway that always sends straight after its answer keeps a processor from the past for that twentieth of the time. A backlog may wait 10 s for its first chance.

**Not built:** to tell a waiting gateway by its stamps, which a clock that is a second off defeats; and to answer every line write at once, which takes about four times the syncs.

**Left.** A gateway whose round trip takes over its interval for other reasons, such as a slow disk, still gains nothing. It sends just what a gateway with no backlog would, so it needs a second connection.
`TestKnownALiveFirstGatewayGetsToItsBacklogThoughAnswersAreSlow` is expected to fail.

**Found on the way.** A message of a backlog was meant to leave each report-on-change kind one notice for each second that it has. One that went sensor by sensor across a second's end left two for each sensor, and carries and reports spent a fifth of the edges' time on those.
It now leaves at most two for a second (`edge/ingest/field/replays.go`): `TestABacklogsMessageLeavesAFewNoticesHoweverManySensorsItHas`.
