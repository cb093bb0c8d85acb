# fast-signs: a slightly fast clock makes a gateway's switches silent for good

**Found by** an independent test of silences. Release 0.6.0 has it too.

**How it showed.** A gateway sent one sample each second, on the second, by a clock that was 0.3 to 0.5 s fast. With no fault, `silent` rang for its door, was confirmed, and never cleared.

**Cause.** A switch is heard on each whole second at which its gateway is. A sign that comes over 250 ms early counted only up to 250 ms after its arrival, but took the frontier on to its own time.
A whole second in between was judged as unheard, before the next sign could join up. A gateway that keeps its phase has that every second.

**Fix.** Such a sign counts up to its own time, or for a second more at most (`addSign` in `series/notice.go`). So does the early end of a longer one.

**Not chosen.** A whole second for each, as a late sign has. That would date more silences late, as in [sign-late](sign-late.md).

**Cost.** A fast gateway's true silence can be dated later, by its clock's error less 250 ms, and 1 s at most.

**Test.** `TestASwitchIsHeardEachSecondThoughItsGatewaysClockIsFast` has 400 errors, phases and flushes, of which 216 failed before. The finder's story passes on real processes.
