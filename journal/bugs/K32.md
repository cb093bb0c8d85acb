# K32: an offset is only the least that the samples prove

**Found by** reading the design against promise 6.

**No fix is possible.** A clock that is 10 s fast behind a delay of 3 s sends the same input as one that is 7 s fast with none. Their samples' true times differ by 3 s. When that delay ends, it is the same input as a clock that drifts.
Likewise, a lone change that is delayed by about its clock's error is the same as one of a clock put right, and an edge whose own clock is slow sees what a right one would of a fast source.
These protocols have no round trip by which to measure a clock, as the batch protocol has.

**Mended** for the last of these, where the farm has three edges or more: one whose clock is a second or more behind most others' measures sources by theirs (`edge/mesh/behind.go`). Before, an edge that was 2 to 5 s slow gave right clocks an offset.
That is tested only in parts, since the simulation's machines share one clock. Records show every offset.

**Two worlds.** Such samples are `estimated`: late by their gateway's delay, if it has any.

**Tests.** `TestATimeThatTheInputCannotSettleIsMarked` and `TestAnEdgesOwnSlowClockGivesNoSourceAnOffset`.
