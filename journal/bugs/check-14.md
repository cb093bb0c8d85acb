# check-14: a change just after its clock was put right landed before the last one

**Found by** an independent check of the fix for [clock-2](clock-2.md), which caused it.

**It showed** when a clock that was 10 s fast was put right, and a door shut before the gateway's next periodic write. The door read open for good.

**Cause.** A timely change kept its offset while periodic samples of the last 2 s had it, in case it was only delayed.

**Fix.** A timely change whose source time is before the sensor's last one ends the offset. A delay doesn't reverse them, and a step back does.

**What stays.** If the sensor's last change is older than the clock's error, one in those 2 s still keeps the offset. It is dated early by the error, and stays in order. Only the edge that took the last change knows its time.

**Test.** `TestAChangeRightAfterItsClockIsPutRightKeepsItsPlace`.
