# fast-polls: an edge whose clock steps dates Modbus polls by it, and raises a false alert

**Found by** following a [lead](../checks-of-0.7.0.md) on real processes: two polls were not as sent while an edge's clock was ahead.

**How it showed.** One edge's clock was set 30 s on for 15 s, while a door was open. Two of three turbines got an alert for that door 30 s later, one of them confirmed. 60 of its polls filled a true gap and missed slots of that later time.
An edge that starts with such a clock did no harm, since it is given no turbine.

**Cause.** A poll has only its edge's time. The farm drops that edge, which then polls every turbine by itself.

**Fix.** An edge gives up its Modbus connections while its clock is over 5 s from most others'. After a step the mesh shows that at once, so no message of the wrong time is kept. The same run then had no wrong sample or alert.

**What is left.** An edge that reaches no other can't tell. One that is 2 to 5 s off goes on polling.

**Tests.** `TestAnEdgeWhoseClockIsFarOffDatesNoPoll` and `TestAClockIsFarOffFromTheMomentThatItIsSet`.
