# check-22: after the upgrade, a rule that 0.2.0 misread is shown with the right meaning, and runs with the wrong one

**Found by** an independent test of the fix of [conn-1](conn-1.md), which caused it.

**Cause.** A rule's read-back was made from its text by today's language, and farms run the plan that was stored. Saving the same text again changed nothing.

**Fix.** If the text no longer gives the stored condition, the rule says so in place of a read-back, and saving it makes a new version.

**Left.** Nobody is told until they look at that rule, and the next import gives it today's meaning with no note.

**Test.** `TestARuleThatAnEarlierReleaseReadOtherwiseSaysSoUntilItIsSaved`.
