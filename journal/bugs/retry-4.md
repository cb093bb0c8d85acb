# retry-4: one write across a fast clock's step back moves the past

**Found by** an independent test of the fix of [K11](K11.md).

**It showed** when a clock that was 20 s fast was put right within a write's second. A confirmed alert from 45 s before, with a complete record, was withdrawn and raised again 0.6 s away.

**Cause.** The new clock also covered the times of the write's earlier samples. Those would then have lain in the future, so they were dated at their arrival, and the correction gave that offset to their whole run.

**Fix.** Such a sample takes the offset of the last fast clock that fits it (`earlierOffset` in `ingest/field/clock.go`).

**Test.** `TestAMessageAcrossAStepBackMovesNothingThatWasHeardLive`.
