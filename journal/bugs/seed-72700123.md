# seed-72700123: samples on either side of a step back changed places

**Found by** a sweep of the simulation.

**How it showed.** A gateway sent each 5 s newest first, and its clock was put right by 5 s. A few samples that had come in time were 5 s out, and `unverified`.

**Cause.** Of two pieces that fit equally, a chain takes the one that came nearer. The first run's end came in the same flush as the second's, so the two chains crossed.

**Fix.** Two joints that fit either way round are exchanged, if the run that came ahead of the other would else come behind it (`uncross`).

**Tests.** `TestTwoRunsThatEndInOneFlushAreNotCrossed` in `internal/edge/dating`, and the seed.
