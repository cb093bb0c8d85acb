# again-12: a late change keeps the offset of a clock that has been put right

**Found by** an independent test of the fix of [check-16](check-16.md).

**It showed** when a door's first changes after the correction came in a backlog. They were dated 30 s early for good, and a gated alert was missed.

**Cause.** A change lost its offset with its gateway's periodic sensors only if it came within 2 s.

**Fix.** So does a late one whose time is beyond any that the fast clock can have given. My first try moved only the last change of a message.

**Fix of the rest.** A late change from within the old error of the correction kept the offset. It now goes by the periodic samples that came with it ([dating](../dating.md)).

**Tests.** `TestALateChangeAfterItsGatewaysClockWasPutRightLosesTheOffset` and `TestAChangeInAFlushFollowsAClockThatWasPutRight`.
