# plug-35: a Modbus answer waits in memory behind a request that hangs

**Found by** an independent test of gateways and turbines.

**How it showed.** Both edges got a hot sample, and the device hung on the next request. They were killed 2 s later. The sample and its alert were lost.

**Cause.** Readings were delivered, and so spooled, only at the end of their round of requests.

**Fix.** Those that have waited 0.2 s are delivered while the request goes on (`modbus/early.go`). Such a message's span must end before the slot that is half read, so it also says how far its readings lie beyond that.
Else an edge that had kept only the slot before would count as having them. The spool's form is unchanged, since that follows from the readings.

**Not chosen.** A message for each answer, which is ten times as many for a device with 50 blocks.

**Test.** `TestAnAnswerIsDeliveredWhileTheNextRequestHangs`.
