# keeper-5: after a disk image, an alert of a lost rule got two needless partial records

**Found by** an independent test of the operator's tools.

**Cause.** The farm's first alerts came 70 ms before HQ had compared configurations, and so found that it had gone back. An alert whose rule HQ lacks then got an empty record at once.

**Two wrong fixes.** Asking the farm for every unknown rule first made the record of a senseless alert wait, which a test forbids. Noting the comparison as it began was too late, since alerts overtake the welcome.

**Fix.** From a farm's hello until its configuration has been compared, such an alert waits for its rule, as after a restore.

**Test.** `TestAnAlertGetsNoEmptyRecordWhileItsFarmMayProveToBeAhead`.
