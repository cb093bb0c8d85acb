# seed-71400226: samples that are moved, and moved back, cross the link twice

**Found by** CI's list of seeds that once failed. It shows in the seed's first order, and in none of the next twelve.

**How it shows.** 0.47 s of one stream, in 33 bytes, is sent again 9 s after its acknowledgement. That breaks promise 9. No record is wrong.

**Cause,** from a trace of that stream's pieces. A field clock steps back during a blackout. The farm dates the samples and sends them, moves them and sends the span as empty, and then moves them back.
Headquarters compares the farm's digest only with the latest edition, which is the empty one, and so asks for the samples.

**Open.** No fix has been tried. Headquarters could store an earlier piece again under the new edition, if its digest matches.

**Test.** The seed is now an expected failure, which CI still plays. It goes back to `once_failed.txt` with the fix.
