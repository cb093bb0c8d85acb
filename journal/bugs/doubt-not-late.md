# doubt-not-late: a doubt that a carry logs is not listed as late

**Found by** the story that was written for [keep-7](keep-7.md).

**It showed** in some orders of goroutines. After a blackout, records restated a Sparkplug value through the dark time, though the log had a doubt for it.

**Cause.** A carry is dated from when it began. It logs its doubts, and then repeats them. So the doubt seemed to be a resend of the carry, and no task or record went over that time again. A late change that came while a carry was reading could be hidden in the same way.

**Fix.** An entry is not compared with carries that repeat it.

**Test.** `TestADoubtIsLateThoughItsCarryRepeatsIt`.
