# story-3: copies of some entries pass for proof that none is missing

**Found by** a sweep of the stories with interrupted goroutines, in `TestSwitchOnALostDiskWhileAnEdgeIsAway`.

**It showed** once: two complete records lacked an acknowledged change. One holder's disk was lost while the other was cut off.

**Cause.** A log that has entries from either side of a time is taken to have been given all between. As the other holder returned, it first copied its own entries to the new disk. Two carries among them so vouched for a change that was still to be copied. One entry also vouched for the 3 s before it, though its log may only just have become the standby. My first guess, the spare copies that takers offer again, was a third way to the same mistake, but not this run's.

**Fix.** An entry that a log is given afterwards is marked as a copy, in a byte of its header that was zero, and proves nothing. Others vouch only for the time between two of them.

**Test.** `TestOnlyALogThatWasGivenEveryEntryRulesOutALostChange`, `TestWhatAStandInHeldIsCopiedAgain` and, since a review found that nothing tested the mark on spare copies, `TestASpareThatIsOfferedAgainIsMarkedAsACopy`.
