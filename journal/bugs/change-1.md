# change-1: one edge's restart or pause loses an acknowledged change for good

**Found by** an independent test that checked a record of gateways' requests under random faults.

**How it showed.** Thirty doors each opened within 1.5 s of an edge's return. Six stayed shut in complete records, and a rule added later never rang for them.

**Cause.** A new primary's first carry is as of its frontier, which is 2 to 30 s ago. It then stopped asking other edges, as if that carry had brought every change.
The next carry repeated the old value from the local log, and its copy hid the true change on the standby too.

Reading found three more ways to the same end:
- An entry that went to the wrong edge (a stray) made reads ask other edges only around its own time, though a change stays in force.
- A stray was listed as late only up to its arrival. What the primary had restated from then until it heard of it was never recorded again.
- A carry that failed was not tried again from the time that it was to mend, and a feed that was starting could miss a stray.

**Fix.** Reads of a report-on-change group ask other edges from the first change that may be elsewhere, until a carry from after the last has been logged (`addElsewhere` in `edge/source/carry.go`).
A primary that takes in a stray change lists all that it has served since.

**Not chosen:** having every carry ask every edge. It leaves the reads between two carries wrong, and costs a farm-wide read for each group every 20 s.

**Cost.** After a takeover, reads of such a group go to all edges for about 20 s, in place of 5.

**Tests.** `TestAChangeJustBeforeItsLaneMovesStaysInForce` and `TestAChangeThatWentToTheWrongEdgeIsListedForAsLongAsItWasMissed`, in `edge/source`, and the simulation's `TestSwitchesThatChangeAroundAFailover`.
