# value-2: changes that an OPC UA queue had dropped passed as complete

**Found by** a pilot with Telegraf. A stall of 3 s cost 139 samples of a 50 Hz counter.

**Cause.** The queue held 10, and we read only the severity of a status, which an overflow leaves good.

**Fix.** The overflow bit makes the value unknown from the change before (`ingest/field/overflow.go`). That may have gone to another edge, so the logs are asked. If they don't answer, the gap may be listed shorter than it was, but is still listed. The manual's queues hold 1,000.

**Test.** `TestChangesThatAQueueHadNoRoomForAreAHole`.
