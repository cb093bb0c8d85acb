# peers-6: after a pager's outage, a short fault woke nobody

**Found by** an independent test against other makers' programs.

**It showed** as a trigger and its resolution 5 ms apart, after an outage of nine minutes. Alertmanager told nobody of such a pair.

**Cause.** The ten minutes for which an incident stays open were counted from when its message was queued.

**Fix.** They count from when no message of the incident waits any more. Reminders wait for that too, so they don't pile up in an outage.

**Test.** `TestAShortFaultRingsForTenMinutesFromItsDelivery` in `hq`.
