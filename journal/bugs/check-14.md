# check-14: a change just after its clock was put right landed before the last one

**Found by** an independent check of the fix for [clock-2](clock-2.md), which caused it.

**It showed** when a clock that was 10 s fast was put right, and a door shut before the gateway's next periodic write. The door read open for good.

**Cause.** A timely change kept its offset while periodic samples of the last 2 s had it, in case it was only delayed.

**Fix.** When it arrives, nothing tells such a change from a delayed one. It keeps the offset, and moves once the next periodic samples show the step ([check-16](check-16.md)).

**What failed.** We first ended the offset for any timely change that was dated before its sensor's last. An overtaken change is too: [hist-2](hist-2.md).

**Cost.** The change is misdated for about 2 s after those samples, or until the farm has a quorum.

**Tests.** `TestAChangeRightAfterItsClockIsPutRightKeepsItsPlace` and `TestChangesFollowTheirGatewaysClockWhenItIsSetBack`.
