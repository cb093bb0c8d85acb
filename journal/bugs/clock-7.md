# clock-7: a fast clock that is put right early in a backlog keeps its offset there

**Found by** a story of the simulation that was written for [K11](K11.md).

**It showed** when a clock that was 8 s fast was put right while its gateway was cut off. The rest of the backlog was dated 8 s early for good, and so were its alerts.

**Cause.** The step is seen only once samples come live, and only those moved.

**Fix.** The edge remembers where a fast clock's times last broke (`ingest/field/run.go`). When live samples show the step, the new clock begins there, so the usual correction moves the backlog too.

**What failed.** The message that holds the step has samples of both runs with the same times. The correction tells them apart by their order, but a message is logged in several entries if its times lie far apart, and then the earlier run moved too.
Such a message now stays as it is, and only those after it move.

**Out of order, or at several edges,** no taker sees the break. The correction now walks back from the new clock's samples while their times keep an even pace, and moves those, and the changes among them (`series/leadup.go`). It stops where the old run's lie among them.
The first version began just above the step that the taker had given, and so missed an overlap above that and moved the old run.
In 600 drawn backlogs it mended over a third of the misdated samples. In two, of a jittering sensor that was slower than declared, it also misdated more of the old run.

A step part of the way is now seen after a backlog in order ([flush-1](flush-1.md)).

**Fix of the rest.** One function now chains whole messages by their stamps, in whatever order and at whichever edge they came ([dating](../dating.md)). Only shuffled messages with the very same stamps can still be swapped.

**Tests.** `TestAStepBackInABacklogThatComesNewestFirstMovesItsOverlap`, `field/leadup_test.go`, `field/setback_test.go`, and `TestFastClockIsPutRightEarlyInABacklog` in the simulation.
