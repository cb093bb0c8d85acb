# inlet-5: a slow clock's heartbeats hide an outage, so the record is complete

**Found by** an independent test of the clients and connectors.

**How it showed.** A source whose clock was 25 s slow was down for 15 s, and lost a change. The record was complete, with nothing unsure.

**Cause.** A heartbeat counted at its own time and at its arrival, and each series filled the other's pause.

**Fix.** Once their lag is steady, heartbeats count at one time: the one that their source's samples have (`field/pulse.go`).

**Test.** `TestASlowClocksHeartbeatsHideNoPause`.

**Cost.** With a clock that is up to 10 minutes slow and no other evidence, a held value is judged that much later, as periodic samples are.

**Not chosen.** Always their own times: a value would never be known at the present, though the gateway's other samples are on time. A first try counted the first 3 s at their own times before going by arrival, which invented a pause.
