# keep-3: a will outranks the next connection's report

**Found by** an independent test of the core, with no fault of any machine.

**It showed** when a gateway reconnected 0.2 s after its connection ended, and reported `door=1` with a time in whole seconds, or 0.5 s slow. The door read the will's 0 until its next change, and a gated alert was missed.

**Cause.** The will was dated by the farm's clock, and ordered against times of the gateway's.

**Fix.** It is dated by the gateway's clock, as its connection has shown that: earlier by the least lag of its samples of the will's sensors, and by a second more if all their times were whole seconds (`ingest/field/willtime.go`).
It still follows that connection's changes. Within one whole second, the order of arrival decides.

**A regression** (retry-3, found by an independent test of this fix). At first all the connection's samples counted. Ten-minute means that were stamped with their start put a will before a true alert, which was withdrawn.
Leaving them out altogether brought the bug back for a clock that was 5 s slow (retry-6). They now only confirm the lag of the will's sensors.

**Cost.** Such a gateway's will is dated that much early.

**What stays.** A lag of over 2 s counts only once two messages have had it, or the connection's other sensors have, since one old time may be that of a value which has long been in force.

**Tests.** `TestOtherSensorsConfirmThatAWillsClockIsSlow`, `TestAWillGoesOnlyByItsOwnSensorsTimes`, `TestAWillLiesBetweenTwoConnectionsByTheirClock` and `TestOneOldTimeDoesNotBackdateAWill`.
