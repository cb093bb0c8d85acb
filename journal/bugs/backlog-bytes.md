# backlog-bytes: samples cross the link again

**Found by** small `long-backlog` and `stages` on crowded cores, once in five runs each, and by seeds 620000142 and 78000066.

**How it shows.** A backlog behind live data has a rule with a window raise and withdraw dozens of provisional alerts. The farm then sends 14% more than promise 9 allows. In the seeds, samples are sent again just after their acknowledgement: 620000142 does so in 9 of 16 orders, also on 0.6.0's engine with the fixes that followed it.

**Causes.**

- **The seed.** An alert takes over a span that a snapshot by hand, or a linked one, has on its way. Late samples that were listed during the alert's pull left the span to that pull, so the piece by hand was outdated, and never doubted. The alert's next pull then sent it with no check.
- **Envelopes.** In one small `long-backlog`, 10% of the pieces' bytes were gaps, notes and heads: 240 bytes a piece. Each gap had a message of its own, and one note for each sensor went uncompressed.

**Fix.** What has been sent is doubted even while it is pulled, and such a pull is made again as a check. Small pieces share messages, and those with notes are compressed: 92 bytes a piece, in one more run.

**Tests.** `TestAReclaimedSpanThatHasCrossedIsCheckedAndNotSentAgain` and `TestABacklogsNotesAreCompressed`. Seed 620000142 failed in three of orders 1 to 4, and now passes in those three. Seed 78000066 passed in all four before the fix, so its cause is not known.

**Left.** The real runs' 14% did not show again in two checked runs, one before the fix and one after. So nothing proves that these were its causes. In the second, the check's limit was 34 GB for 14 MB sent, and could not have failed.
What a snapshot by hand has on its way still crosses twice, before its acknowledgement. Both scenarios stay out of CI.

One more checked run of small `long-backlog`, seed 5, broke no promise. To end the rest, the link would have to take back a message that waits. To promote it instead could put 10 s of the link before an alert's picture.
