# core-7: late input that moves a cleared alert also ends later alerts that nobody cleared

**Found by** an independent test of the core, on real processes. A latched alarm code was cleared by nobody.

**Cause.** Once the cleared alert no longer stood, any last alert that was no graver was taken for it.

**Fix.** The clear goes only to the alert in its place: its neighbour in time, of its severity and, for a test of codes, of its value.

**A remainder.** While a later code kept the episode open, the moved alert stayed active. The clear now ends it alone.
An alert with a clear of its own no longer counts as in another's place: a review that began after that clear didn't know of it, and so judged otherwise than one that began before.

**A second fault,** in seed 863 of the fuzz with lost samples. The clear of an alert that didn't stand went to whichever episode was then open, however much later that had begun. It ended that one, which rang again.
When the cleared alert came back, the second ringing was withdrawn, though it was confirmed. Now the clear goes only to an episode that began within the rule's leeway: its windows, that test's `for` and `within`, and 3 s.
To have the second ringing name the cleared alert's holes was dropped on paper, since tasks would have to keep holes for as long as any alert can be cleared.

**A wrong guess.** That seed 1371 of the fuzz with imports showed the same. There the tasks were right to leave a later fault of the episode active, and the test's calm run did not know that rule.

**Tests.** `TestAClearThatLateInputMovesLeavesALaterCodeLatched`, `TestAClearFollowsItsAlertWhileALaterCodeIsLatched` and `TestAClearOfAFalseAlertEndsNoLaterEpisode`. The fuzzes always play both seeds.
