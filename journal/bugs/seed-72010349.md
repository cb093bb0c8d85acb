# seed-72010349: a sensor that paused just after a step forward was called `as_sent`

**Found by** a sweep of the simulation.

**How it showed.** A reboot left a clock 5 s fast. One sensor had half a second of it before a gap, and a flush held that back until it seemed on time. The gateway was then cut off. First records had those samples 5 s off, with no mark, though their message had proved the other sensors fast.

**Fix.** A last run that was never live is `unverified` if another sensor's fast clock begins at about its stamps and arrival (`edge/dating/unverified.go`).

**Test.** `TestARunBesideOthersOfAFastClockIsMarked`.
