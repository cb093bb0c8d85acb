# clock-7: a fast clock that is put right early in a backlog keeps its offset there

**Found by** a story of the simulation that was written for [K11](K11.md).

**It showed** when a clock that was 8 s fast was put right while its gateway was cut off. The rest of the backlog was dated 8 s early for good, and so were its alerts.

**Cause.** The step is seen only once samples come live, and only those moved.

**Fix.** The edge remembers where a fast clock's times last broke (`ingest/field/run.go`). When live samples show the step, the new clock begins there, so the usual correction moves the backlog too.

**What failed.** The message that holds the step has samples of both runs with the same times. The correction tells them apart by their order, but a message is logged in several entries if its times lie far apart, and then the earlier run moved too.
Such a message now stays as it is, and only those after it move.

**What stays.** That one message. A backlog that comes out of order or to several edges, or that has a later gap. A clock that is set back only part of the way.
Their records show the offset, and are partial where the misdated samples begin and end.

**Tests.** `TestFastClockIsPutRightEarlyInABacklog` in the simulation, and the last two of `field/setback_test.go`. `TestKnownFastClockIsPutRightInABacklogThatComesNewestFirst` is an expected failure.
