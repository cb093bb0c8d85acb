# lever-poll: a returning edge's Modbus answers replace some that were saved

**Found by** an independent test of upgrades, once. While old and new edges both polled, a complete record got a revision that had two samples from the other side's polls. All were true answers, 9 ms or so apart.

**Cause,** by reading. Of two polls for one slot, that of the later view stands. With no quorum there is no later view, so the one that the farm has judged and saved need not be the one that stands.

**Open.** What stands depends only on the entries, which don't say whose the farm has used. A fix needs a decision in the ledger on each time with no quorum, which was not tried.
`TestKnownAReturningEdgesPollReplacesNoSavedOne` is an expected failure.
