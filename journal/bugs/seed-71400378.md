# seed-71400378: a birth's sample is kept twice, a minute apart

**Found by** a sweep of the simulation.

**It shows** when a Sparkplug gateway has rebooted with its clock a minute back, and connects again just as that shows the time of the reboot.

**Cause.** Its birth and its next message came in one entry, and both had the newest sample. Dating knew a birth only if that came alone. So it took the two for two runs of the clock, and the reboot had left room for one under the old offset.

**Fix.** A sample that leaps ahead at the start of an entry, and comes again there in its turn, is one sample (`wasSentAhead`).

**Test.** `TestABirthInOneEntryWithItsTwinHasThatOnesTime`, which failed without the fix.
