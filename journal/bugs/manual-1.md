# manual-1: after HQ's clock has been ahead, a partial record is not revised

**Found by** an independent test that followed the manual. Headquarters ran for 8 s with its clock an hour ahead, and a record then lacked half of its samples for that hour.

**Cause.** The wrong clock made the deadline pass, and dated that revision. The pause before the next one counted from there. An alert that came meanwhile had its deadline an hour late in the same way.

**Fix.** The judge takes neither date for later than when it first saw the revision or the alert (`hq/judge/dates.go`).

The saved revision keeps its wrong date, as saved revisions never change. Until that date, a farm that reconnected was not told of a revision that it had missed. No date decides that any more ([record-9](record-9.md)).

**Tests.** `TestARecordThatWasSavedWhileTheClockWasAheadIsRevised` and `TestAnAlertThatCameWhileTheClockWasAheadKeepsItsDeadline`. In the first case, run again, the record had every sample 62 s after the alert.
