# story-1: after a blackout, a Sparkplug value is unknown from too early

**Found by** a full run of the tests on a busy machine, in `TestSwitchOnSparkplug/a_blackout,_with_periodic_sensors`.

**It showed** once. All three edges lost power at 40.03 s. Three records listed one turbine's switch as unknown from as early as 25.561 s, though its node had been sending until the blackout.

**Cause.** A doubt is dated after the last entry that the birth's process took. That came from whatever the carry had read. A routine carry reads only the last few seconds, and
the changes since the carry before. If it ran ahead of the carry that the restart's strays bring, it saw none of the dead process's entries, and fell back on the last carry, up to 20 s earlier.

**Fix.** Before it dates a doubt, a carry reads all since the last one. That costs one more read for each group whose birth is doubted.

**What failed.** The story passed in 1,500 replayable orders, since a goroutine there ran on until it waited. Orders from 1000 on now [interrupt goroutines](../../docs/seeds.md), and 10 of 80 of those failed.

**Test.** The same story. With the fix, it passed in 100 of 100 such orders.
