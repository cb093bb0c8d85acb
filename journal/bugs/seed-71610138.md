# seed-71610138: a right clock's first samples were moved back by its later error

**Found by** a sweep of the simulation.

**Cause.** The gateway had sent on time, but not for long enough to be live, when it rebooted with a clock 60 s fast. Its first run borrowed the offset that came after, since a fast clock behind an equal delay gives the same input.
Only an error of over a minute was taken for too unlikely.

**Fix.** A run that came on time twice, over 2 s apart, keeps the offset that it had.

**Test.** `TestARunThatCameOnTimeTwiceStaysBeforeAStepForward`.
