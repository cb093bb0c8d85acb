# engine-3: with one disk full or hung, a dead edge keeps its turbines

**Found by** an independent test of the engine, on real processes. One follower of three had a full disk, and the other was killed. Half the turbines had no alert after five minutes.

**Cause.** The edge with the bad disk answers heartbeats, so the leader stayed, and could commit nothing. Edges placed work by themselves only when they had no leader. `View.Next` proposed nothing either, since the sound edges were no majority.

**Fix.** An edge whose ledger can't write says that it is `Voteless`. A leader is *stuck* after 1.5 s in which it lacks a majority of votes, or its view has work on a process that has gone, whatever the reason (`edge/presence/lead.go`). Its edges then don't count as led, and place the work themselves. It keeps the link, so HQ still sees the cause.

**Tests.** `TestADeadEdgeLosesItsTurbinesWhateverAilsTheRest`, and the transcript `stuck_leader.txt`.

**Cost.** One more field in an edge's status, which earlier releases ignore.

**What was rejected.** To take every stalled edge for voteless. A farm whose disks are all slow still commits and acknowledges, and would have stopped doing so.
