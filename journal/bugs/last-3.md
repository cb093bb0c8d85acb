# last-3: after two kills of an edge, a Sparkplug switch is unknown from too early

**Found by** an independent check of the promises under load, first in the audit's seed 7702.

**It showed** in 3 of 3 runs, as records that listed a door as unknown for up to 13 s before the first kill.

**Cause.** Shown by the test, though not traced in those runs: as in [story-1](story-1.md), a doubt was dated by a read that lacked its edge's last entries. This read ended too early, at a frontier that was behind.

**Fix.** That of [last-2](last-2.md): the read has no end. The script that showed it then passed 2 of 2 times.

**Test.** `TestADoubtFollowsWhatItsEdgeTookBeyondTheFrontier`. With the read's old end, the value is unknown from 46 s too early.
