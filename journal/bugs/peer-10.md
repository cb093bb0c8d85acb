# peer-10: a small step forward of a Go gateway's clock is listed as its source's silence

**Found by** an independent test of the clients, on real processes. A clock that was 0.5 s slow was put right, and the record was partial with `source_silent`, though it had every sample.

**Cause.** A step that leaves the clock within 2 s of the farm's gets no offset, so the times have a hole. A batch had no way to say that a step made it.

**Fix.** The client marks the batches that hold a small step forward, if the edge's welcome allows that. The record is complete, and gives that span the timing `stepped`.
It marks none in which it skipped numbers, since at a window's end the leap would excuse that loss.

**Not taken.** An offset would shift a clock that is now right, for good. A new reason for a hole between batches would have made rules and records treat the leap as missing input.

**Test.** `TestSmallStepOfABatchGatewaysClock` and `TestASmallStepForwardIsToldUnlessSamplesWereLostThere`.
