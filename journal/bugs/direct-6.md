# direct-6: a Modbus poll that only the standby had made was dropped

**Found by** a model's check of the promises on a busy machine, before any release read turbines. A record listed a missed poll, though the device had answered the standby in that slot.

**Cause.** After a slow answer, the owner's message reached up to the present, and only its next one said that polls were missed. So the standby took that time for kept, and let go of its own.

**Fix.** A message ends before the first slot that has not been polled.

A value that reports on change was still unknown over a poll that only the writer missed. So statuses say what each edge has read, and the writer waits up to 0.4 s for those before it declares a loss.
Holding back the loss alone was not built: the message's signs of life would let a record be complete without it.

**Test.** `TestNoWholeMessageReachesIntoASlotThatIsMissed` in `edge/ingest/modbus`. `TestAValueOutlastsAPollThatOnlyTheStandbyMade` in `edge/ingest/direct`.
