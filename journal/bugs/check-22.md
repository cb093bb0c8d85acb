# check-22: after the upgrade, a rule that 0.2.0 misread is shown with the right meaning, and runs with the wrong one

**Found by** an independent test of the fix of [conn-1](conn-1.md), which caused it.

**Cause.** A rule's read-back was made from its text by today's language, and farms run the plan that was stored. Saving the same text again changed nothing.

**What failed.** The first fix only had such a rule say so, in place of its read-back. It ran wrongly until somebody looked at it and saved it again.

**Fix.** Headquarters' leader reads each rule's text again. If that gives another condition than the stored one, it commits a new version, by "upgrade", as soon as all of headquarters is upgraded and the rule's farms can run it. That includes the arithmetic of [core-4](core-4.md). The text is the same, so an upgraded farm carries active alerts on, as across an import.

A text that is now refused as ambiguous, such as `for 10s 20s`, has no right meaning to give it. It runs as its read-back said when it was saved, since stopping it would miss every alert. Health names it, and each rule that waits for a farm.

**Left.** A rule has one plan for all farms, so its new arithmetic waits for the last of them. `TestARuleWaitsForItsLastFarmsUpgrade` is an expected failure.

**Cost.** On a farm that is not yet upgraded, the new version ends that rule's active alerts, and a fault that lasts raises a new one.

**Tests.** `TestARuleThatAnEarlierReleaseMisreadIsPutRight` in `internal/hq`, and `TestARuleThatAnEarlierReleaseReadOtherwiseSaysSoUntilItIsSaved` in `internal/web`.
