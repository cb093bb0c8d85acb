# clock-5: an admin's offset skips samples that were sent after it

**Found by** an independent test of the operator's tools.

**How it showed.** A clock was 48 h and 40 s behind, and the admin said 48 h. The next 40 s of samples got no offset, and an overheat in them raised nothing.

**Cause.** The offset began at the source time that it implied for the present.

**Fix.** It begins no later than where the turbine's slowest periodic sensor has got to, by the last 15 s of the logs (`edge/offset.go`). If nothing came in that time, it is for all source times.

**Tests.** `TestASourceHasReachedItsSlowestSensorsNewestTime` and `TestAnAdminsOffsetBeginsWhereTheSourceHasGotTo`.
