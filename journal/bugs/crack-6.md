# crack-6: After a restore, a farm that had been off line put an undone wording on the whole fleet

**Found by** an independent test of the latest fixes. The fix of [caveat-15](caveat-15.md) caused it.

**It showed** when a limit was raised after the backup, and put back while one farm was away. After the restore that farm's limit ran everywhere, and an alert was missed.

**Cause.** The other farm's later list equalled the backup's, so it left no trace, and the earlier list still looked new.

**Fix.** HQ notes the time of the latest list that it has been given, and takes no earlier one. A later list also removes the rules that only an earlier one had brought.

**Test.** `TestAFarmThatMissedAnUndoBringsNoRuleBack` in `internal/hq`, with the farms in both orders.
