# seed-71400226: samples that are moved, and moved back, cross the link twice

**Found by** CI's list of seeds that once failed. It shows in the seed's first order, and in none of the next twelve.

**How it shows.** 0.47 s of one stream, in 33 bytes, is sent again 9 s after its acknowledgement. That breaks promise 9. No record is wrong.

**Cause,** from a trace of that stream's pieces. A field clock steps back during a blackout. The farm dates the samples and sends them, moves them and sends the span as empty, and then moves them back.
Headquarters compares the farm's digest only with the latest edition, which is the empty one, and so asks for the samples.

**Fix.** If the digest differs, and some of the span has been replaced, headquarters also compares it with what the span was after each earlier piece (`assemble/compare.go`).
It stores a match again under the new edition, with the check's notes, just as if the farm had sent it.

**Cost.** A check that fails on a span which was replaced before decodes its pieces once more.

**Tests.** `TestSamplesOfAnEarlierEditionNeedNotCrossAgain`, and the seed in `once_failed.txt`.
