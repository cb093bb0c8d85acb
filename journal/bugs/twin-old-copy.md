# twin-old-copy: a twin's old copies hide a silence

**Found by** reading, for [rounded-twice](rounded-twice.md). Times need not be rounded.

**It showed** if a source stopped while one leg lagged by over 30 s, or by less if the lane moved meanwhile. The silence counted from that leg's last copy, so its alert was dated late, or never came.

**Cause.** A lane's primary remembers the first copies for 30 s, and a new primary has none. A copy that it didn't know was logged, and heard as any resend is.

**A wrong guess:** that this is only lateness, since `silent` goes by when samples arrived. But the same arrivals ring or don't, by whether an edge fails. That breaks promise 8.

**Fix.** The primary looks for such first copies in its log (`edge/keep/oldtwins.go`). It can't tell that those are on two disks, so it logs the later copy, but as a `Last` sample, which no release hears if it is late.
It reads only for an entry that begins before the end of what it has forgotten or was given as the standby.

A first copy of the last 30 s is now [given a second disk](../answering-without-a-holder.md), and the later one is not logged.

**Tests.** `TestATwinsLaggingCopiesHideNoSilence` and `TestATwinsBacklogThatComesInOrderIsLookedForInNoLog`.

**Cost.** A read of the log for each entry of a leg that lags so far, and of a twin's backlog that comes after live samples.

**A second fix,** for a new primary that was not the standby, as when an edge that has returned gets its lane back. The edge that takes a late copy from before then reads all the logs for its first copies, and marks it in the same way (`edge/oldcopies.go`). `TestATwinsCopiesHideNoSilenceAfterAHandBack` failed before.
That costs a round trip for each such entry, which is awaited as long as its write is. If both edges that have the first copy are out of reach, the later one still shows life. A failover to the standby, and a backlog from a blackout, need none.

**A third fix,** for one edge that is cut off with a leg, which an independent test found. As its own primary it logged late copies as heard, and true silences were withdrawn when it returned.
An edge that is alone now hears nothing of a twin's that is over 4 s late and awaits an answer. It can give none, so all that is sent again. The finder's story passes on real processes, and `TestAnEdgeThatIsAloneHearsATwinsSwitchOnlyIfThatIsOnTime` is for the marks.
With 1 s at first, an independent test had a twin that was 1.5 s behind seem silent to that edge. In the same test, a twin that only repeated its unanswered batch had a false silence confirmed.
Both now end by evidence: the leg is held back, and its backlog [makes that time good](held-silence.md). `TestATwinWhoseOnlyStreamIsHeldBackIsNotSilent` failed before, and the finder's three stories pass on real processes.
Copies at QoS 0, or at two edges that are cut off together, are still heard.

**What is left** shows in `TestKnownATwinsCopiesHideNoSilenceWhileTheFirstAreOutOfReach`, an expected failure. Until those edges return, a late copy and a late first sample are the same input.
To hear neither would invent a silence where the other leg had stopped. After their return the logs can tell, but an entry never changes, so the copies would have to be logged again and voided, as a wrong clock's are. That was not built.
