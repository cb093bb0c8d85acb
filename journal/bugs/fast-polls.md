# fast-polls: an edge whose clock steps dates Modbus polls by it, and raises a false alert

**Found by** following a [lead](../checks-of-0.7.0.md) on real processes: two polls were not as sent while an edge's clock was ahead.

**How it showed.** One edge's clock was set 30 s on for 15 s, while a door was open. Two of three turbines got an alert for that door 30 s later, one of them confirmed. 60 of its polls filled a true gap and missed slots of that later time.
An edge that starts with such a clock did no harm, since it is given no turbine.

**Cause.** A poll has only its edge's time. The farm drops that edge, which then polls every turbine by itself.

**Fix.** An edge gives up its Modbus connections while its clock is over 5 s from most others'. After a step the mesh shows that at once, so no message of the wrong time is kept. The same run then had no wrong sample or alert.

**What is left.** An edge that reaches no other can't tell a wrong step from one that puts the whole farm right, and would lose all samples by giving up. One that is 2 to 5 s off goes on polling.

**What failed** for that: from 2 s on, it left the polls to a reader whose clock was right (`experiments/better-clocks`). On real processes, with one edge 3 s off, all alerts then had their true times.
But an edge that is ahead still has its lanes, and takes the right samples for 3 s old. `silent for 2s` rang and was withdrawn 25 times in a minute, where it had not rung at all. With one of the other two edges dead, the times were wrong again.
That would need the farm to take lanes from such an edge too.

**Tests.** `TestAnEdgeWhoseClockIsFarOffDatesNoPoll` and `TestAClockIsFarOffFromTheMomentThatItIsSet`. `TestKnownAnEdgeThatIsAloneFindsItsClockFarOff` is an expected failure.
