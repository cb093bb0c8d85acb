# plug-29: a Sparkplug clock that is put right just after the first birth loses data

**Found by** an independent test of the clients and connectors.

**How it showed.** A node started 45 s fast, and was put right. At its bridge's move the queue was acknowledged and refused, and the node was asked for a dozen births.

**Causes.** Within a minute, timestamps outrank arrivals. So the data seemed to precede the first birth ever, and the old DBIRTH seemed to follow each new NBIRTH, which made a gap. With no new `bdSeq`, a rebirth also seemed to be an old one.

**Fix.** Such data waits, and is read between the two births if the second shows that the clock has gone back so far (`placeAfterStep` in `mqtt/settle.go`). What followed an earlier NBIRTH is not offered to a later one.
An NBIRTH is no old one if messages in turn have shown the step, or if it was asked for after another had been set aside.

**Not chosen.** Going by arrival on a new connection. A bridge resends data from before a birth there.

**Test.** `TestAClockThatIsPutRightAfterTheFirstBirthCostsNoDataAndFewBirths` failed before.

**Left.** If the birth before the step had other aliases than the one before that, such data still fits both, and is refused ([caveat-4](caveat-4.md)).
