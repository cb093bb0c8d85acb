# seed-71100379: a clock that steps back is never corrected, if each flush comes newest first

**Found by** a sweep of the simulation.

**It showed** as two missed alerts. A gateway sent every 5 s, in several messages with the newest first, and its clock stepped back an hour. Its samples stayed an hour early.

**Cause.** A message that overtakes the one before it counted as live only if the next by stamp had the same lag. That keeps a shuffled backlog from seeming live.
Here the next by stamp was always the oldest of the next flush, so nothing was ever live.

**Fix.** It also counts if the next message with its lag has overtaken too (`edge/dating/chain.go`).

**A wrong first try** took any later message with that lag. Of 779 drawn fast clocks that step near an outage, 57 then had a misdated sample, against 53 before and now.

**Left.** The alerts wait for two more flushes, as after any step back: see [clock-11](clock-11.md).

**Test.** `TestAStepBackIsFoundWhereEachFlushComesNewestFirst`.
