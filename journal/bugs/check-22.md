# check-22: after the upgrade, a rule that 0.2.0 misread is shown with the right meaning, and runs with the wrong one

**Found by** an independent test of the fix of [conn-1](conn-1.md), which caused it.

**Cause.** A rule's read-back was made from its text by today's language, and farms run the plan that was stored. Saving the same text again changed nothing.

**What failed.** The first fix only had such a rule say so, in place of its read-back. It ran wrongly until somebody looked at it and saved it again.
The second gave it a new version, but a rule had one plan for all farms, so an upgraded farm missed alerts until the last farm was upgraded too.

**Fix.** Headquarters' leader reads each rule's text again. If that gives another condition than the stored one, it commits a new version, by "upgrade", as soon as all of headquarters is upgraded. That includes the arithmetic of [core-4](core-4.md). The text is the same, so an upgraded farm carries active alerts on, as across an import.

A version lists **stand-ins**: the plans of the farms whose release can't run its own. A farm is sent only its own plan, and its alerts are checked and exported by that. The list never changes, so a version has one meaning at each farm. A farm's upgrade brings a new version without it.

A text that is now refused as ambiguous, such as `for 10s 20s`, has no right meaning to give it. It runs as its read-back said when it was saved, since stopping it would miss every alert. Health names it, and each rule that has a stand-in.

**Not taken.** Two version numbers for each change, one for the farms that are behind. The answer to a change would have named a version that was already out of date.

**Cost.** On a farm that is not yet upgraded, a corrected condition ends that rule's active alerts, and a fault that lasts raises a new one. Such a farm keeps its release's arithmetic, which only an upgrade can mend.
The stand-ins at first broke records after a restore: see [recheck-3](recheck-3.md).

**Tests.** `TestARuleThatAnEarlierReleaseMisreadIsPutRight`, `TestNoFarmWaitsForAnothersUpgrade` and `TestAFarmKeepsItsReadingIfItCannotRunTodays` in `internal/hq`, and `TestARuleThatAnEarlierReleaseReadOtherwiseSaysSoUntilItIsSaved` in `internal/web`.
On real processes, with one farm left on 0.2.0, a quiet bearing at 160 under `rolling mean 10s` rang on the other farm only with the stand-ins.
