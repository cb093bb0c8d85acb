# caveat-11: a rule on trends doesn't judge input that comes over a day late

**Found by** an independent test of the manual's stated limits, by reading.

**Cause.** The farm judged only the last day again, whatever had changed.

**Fix.** The leader keeps a digest of each rule's input for each day, and goes back to the first that has changed, in parts that fit in memory. What can't be judged any more is listed as `unjudged`.
A new leader has no digests, and judges all that it can once. To keep them in the ledger would have added an entry for each rule and day.

**Test.** `TestRowsThatComeDaysLateAreJudgedOrDeclared`.

**Cost.** After each election, every rule on trends reads its sensors' 32 days once, one rule at a time, at a tenth of a core. A change that comes during an election, and is too old to judge, is not listed.
