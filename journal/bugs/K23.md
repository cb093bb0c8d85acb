# K23: an untimed sample that is read on waking is dated then

**Found by** the simulation, in 6 of 60 stories with untimed samples and faults. In each, a sample was dated up to 15 s after it came.

**It showed** worse on real processes. A gateway sent "open" to a frozen edge, gave up, and sent "open" and "shut" to the next. When the first woke, the door read open for good, on MQTT and on line protocol.

**Cause.** Such a sample's time is when its edge reads it. A process that has stood still knows only that it came during the stall.

**Fix.** If the gateway has broken off the connection, with no goodbye, it sent all that before anything that it sent elsewhere, so it is dated at the stall's start. If the gateway has waited, it is its latest, and keeps the time of the waking (`ingest/field/stall.go`).
The end of a connection lies behind its data, so such a write waits for that until 250 ms after the waking.

**A regression** (retry-2, found by an independent test of this fix). At first that held for 2 s after the waking, and also before a goodbye, so a new change was dated before the stall. Now it holds for 250 ms.

**No fix is possible for the time itself.** The kernel keeps no time of receipt for each message of a stream. Refusing what is read on waking would make the gateway send it again, later still.
A pause of over 2 s in untimed samples is listed as missing, so no record across a longer stall is complete.

**The record says so.** The edge logs the stall beside the sample, and the record's timing `arrival` gives it as the span in which the sample came.

**Tests.** Seeds from 23,000,000 on draw untimed gateways, though with no fault that holds up a message. `TestAnUntimedChangeThatIsReadOnWakingIsTheLatestOnlyIfItsGatewayHasWaited`. `TestAnUntimedSampleThatIsReadOnWakingGivesTheStall` plays a sample that came at each end of the stall.
