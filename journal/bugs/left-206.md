# left-206: in a group, a second sensor's same alarm code doesn't ring after a gap

**Found by** an independent test of what earlier fixes had left. One converter showed code 4. The other showed 0, was not heard for 80 s, and then showed 4, with no alert.

**Cause.** After a minute a sensor's last code is forgotten, and the episode's alerts stand in for it. They had each code, but not whose it was.

**Fix.** The ledger keeps with each such alert the sensors that gave its code. A longer memory would only have moved the gap, and would lengthen each restart of a task.

**Test.** `TestTheSameCodeOfAnotherMemberRingsAfterALongGap`, and `TestCodesAndCountersSurviveRestartsAndBatching`.

**Cost.** One more field in the ledger. An alert of an earlier release still counts for every member.
