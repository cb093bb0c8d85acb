# K32: an offset is only the least that the samples prove

**Found by** reading the design against promise 6.

**No fix is possible.** A clock that is 10 s fast behind a delay of 3 s sends the same input as one that is 7 s fast with none. Their samples' true times differ by 3 s. When that delay ends, it is the same input as a clock that drifts.
Likewise, a lone change that is delayed by about its clock's error is the same as one of a clock put right, and an edge whose own clock is slow sees what a right one would of a fast source.
These protocols have no round trip by which to measure a clock, as the batch protocol has.

**Not tried.** The last of these could be narrowed by the other edges' clocks. The farm drops an edge that is over 5 s from the rest.

**Test.** `TestKnownAFastClockBehindADelayIsDatedRightly`, an expected failure.
