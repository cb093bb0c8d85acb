# direct-6: a Modbus poll that only the standby had made was dropped

**Found by** a model's check of the promises on a busy machine, before any release read turbines. A record listed a missed poll, though the device had answered the standby in that slot.

**Cause.** After a slow answer, the owner's message reached up to the present, and only its next one said that polls were missed. So the standby took that time for kept, and let go of its own.

**Fix.** A message ends before the first slot that has not been polled.

**Left.** A value that reports on change is listed as unknown over a poll that the writer missed, even if the standby made it.

**Test.** `TestNoWholeMessageReachesIntoASlotThatIsMissed` in `edge/ingest/modbus`. `TestKnownAValueOutlastsAPollThatOnlyTheStandbyMade` is an expected failure.
