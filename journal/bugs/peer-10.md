# peer-10: a small step forward of a Go gateway's clock is listed as its source's silence

**Found by** an independent test of the clients, on real processes. A clock that was 0.5 s slow was put right, and the record was partial with `source_silent`, though it had every sample.

**Cause.** A step that leaves the clock within 2 s of the farm's gets no offset, so the times have a hole. A batch has no way to say that a step made it.

**State.** Open. The record's words are now true: where numbers run on across a leap of up to 2 s, it says that the sensor paused or its clock stepped (`TestAShortLeapOfNumberedTimesMayBeTheClocks`).
It is still partial, with `source_silent`, since a pause and a step give headquarters the same samples. An offset would shift a clock that is now right, for good, and one that lasts a few seconds would misdate those. A fix needs a new value of `before` in the batch protocol, which older edges refuse, and a reason for it in records.

**Test.** `TestKnownSmallStepOfABatchGatewaysClock`, an expected failure.
