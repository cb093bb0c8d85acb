# lever-poll: a returning edge's Modbus answers replace some that were saved

**Found by** an independent test of upgrades, once. While old and new edges both polled, a complete record got a revision that had two samples from the other side's polls. All were true answers, 9 ms or so apart.

**Cause,** by reading. Of two polls for one slot, that of the later view stands. With no quorum there is no later view, so the one that the farm has judged and saved need not be the one that stands.

That needs no lost quorum, either. Until the farm has dropped an edge that is cut off, both sides poll in one view. In the simulation, one edge's cut-off gave a complete record up to three more revisions.

**Fix, for that.** An edge that hears most others, but not all, polls as in the next view, and one that doesn't as in the last. So the side that will have the quorum wins from the first poll that it makes up for. Its changes rank the same way. No format has changed.

**Open** where no side has a quorum. All then rank alike, and which of them will later form one is not known when they write.
The edges that do could write those polls again in the new view, but that is all of an outage's samples as late input. A notice that raises their rank would be a new kind of record, which 0.6.0 would read otherwise. Neither was built.

**Tests.** `TestTheFirstPollsOfAnEdgeThatWasCutOffReplaceNoSavedOnes`. `TestKnownAReturningEdgesPollReplacesNoSavedOne` is an expected failure.
