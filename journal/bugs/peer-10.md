# peer-10: a small step forward of a Go gateway's clock is listed as its source's silence

**Found by** an independent test of the clients, on real processes. A clock that was 0.5 s slow was put right, and the record was partial with `source_silent`, though it had every sample.

**Cause.** A step that leaves the clock within 2 s of the farm's gets no offset, so the times have a hole. A batch has no way to say that a step made it.

**State.** Open, and no fix was built. An offset would shift a clock that is now right, for good. A fix needs a new value of `before` in the batch protocol, which older edges refuse, and a reason for it in records.

**Test.** `TestKnownSmallStepOfABatchGatewaysClock`, an expected failure.
