# upkeep-13: After a restore, a complete revision 1 comes back empty and partial

**Found by** an independent test of the operator's tools.

**Steps.** Back up. Add or edit a rule, and let its alert be saved complete. Restore.

**Expected.** `collecting`, and then "one revision with all of it".
**Got.** Revision 1 is now `partial`, with no streams, and its download is 404. Revision 2 is complete, about 10 s later. No sample is lost.

**Repeated** 3 of 3, and in five other runs. **Control:** the backup has the rule.

**Cause.** `newRow` (internal/hq/intake.go) saves a void revision at once, before `tendLostRules` has asked the farm for the rule.

**Open.** No fix is in force.
