# K13: a backlog stays misdated if its fast clock is put right at once

**Found by** reading the code.

**Cause.** Only a clock that was still fast was looked at.

**Fix.** Each era of a fast clock is dated by itself ([check-16](check-16.md)), for 15 minutes after its end.

**Test.** `TestABacklogMovesThoughItsClockIsPutRightAtOnce`.
