# peer-7: a false alert that was raised during a refill stood for good

**Found by** an independent test of the Go client, on real processes.

**It showed** when two of five edges lost their disks, and gateways resent what those had. A door that changed once got one or two more `changes` alerts, confirmed, with complete records that showed no change.

**Cause.** Halfway through the refill, a run saw the old value before the hole and the new one after it, and raised a provisional alert. Later runs took that as given, since some older span in its look-back was still lost.

**Fix.** An alert is taken as given only if the run lacks something that its `without` doesn't name. Otherwise the run knows no less than the one that raised it, and judges it. A silence, and an alert that was already given, stay given.

**A second fix.** Over four holes of a kind are named as one span, which proved nothing, and nor did a hole in only some sensors ([relive-4](relive-4.md)). So the false alert still stood after a refill in many pieces, or beside a dead sensor.
The ledger now keeps each lost span of an alert's look-back in `Losses`, apart from what is shown. A hole that is whole now must have been whole then. One in only some sensors counts as the same if it was lost then too, since a group's entries are lost together.

**Test.** `TestAnAlertThatWasRaisedAcrossALostSpanIsWithdrawnWhenPartOfThatComes`, in three forms. On real processes, the first fix had the false alerts withdrawn.
