# engine-1: an old carry hid an acknowledged change

**Found by** an independent test of the engine, on real processes.

**It showed** when an edge failed around a backlog. Complete records showed open doors as shut, and true alerts were withdrawn.

**Cause.** A log took a carry to replace every earlier change that it had logged before it. But a carry can be logged long after it was made: its ticket goes to a new primary, a spare is offered, or a census copies it. Reads and sifting then passed over the backlog's changes.

**Fix.** A carry replaces only in the logs that get it straight from the lane's primary, at the first try. Anywhere else it is `Belated` or `Copied`, and counts like a change. Reads, losses and sifting go by one list of carries, so all three are mended.

A change can also land between a carry's read and its logging. The carry that repairs that change's span therefore repeats the values at the overtaken one's time too, if they have changed again since.

**Not chosen.** Comparing a change's stamp with the time at which the carry was made rests on two edges' clocks, and fails when both sides of a partition make carries. Having a repair discredit every carry in its span makes each read within a long backlog open all of them.

**Cost.** One bit of an entry's header. A carry that release 0.4.0 has already indexed still replaces what it did.

**Test.** `TestACarryThatIsLoggedLateHidesNoChange` and `TestAChangeThatLandsWhileACarryIsMadeIsNotHidden`.
