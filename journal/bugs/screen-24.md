# screen-24: a one-farm account is told that there has been no backup

An independent test of the pages in a browser found it. There was one.

**Cause.** Its view of the fleet left the backup's time out.

**Fix.** It has it.

**Test.** `TestALimitedAccountIsToldNothingUntrue`.
