# socket-1: a shelf hid a fault that had ended before the shelf was made

**Found by** an independent test of paging. A gateway was cut off during a fault, its turbine was shelved, and the backlog came. Nobody was ever told.

**Cause.** The fix of [shown-9](shown-9.md) counts a shelf at the raising too, for slow clocks, and held that nothing tells those from a backlog.

**Fix.** Something does. With a slow clock, an alert's end comes as long after its raising as their times say. The ledger marks an alert as `Backlogged` if its end came in under half of that, or under a second, or if its times are trusted. Only a shelf at its end then counts.

An independent test then found that a slow clock's fault paged if it fitted in one flush. So an alert is not marked if it is at most 15 s later than its source has steadily been (`TestAFaultWithinOneFlushOfASlowClockStaysShelved`).

**Cost.** With a slow clock, a short alert whose times lie before its shelf can be announced if its gateway flushes less often than that, or has no steady lag yet. Where it can't be known, a page is safer than silence.
A backlog with unverified times that comes at under twice its own pace still looks like a slow clock. Farms on 0.4.0 set no mark.

**Tests.** `TestALaterShelfHidesNoFaultOfABacklog` in `internal/edge/state`, and `TestAShelvedAlertIsAnnouncedOnceItIsFoundToBeOfABacklog` in `internal/hq`.
