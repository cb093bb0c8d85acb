# peer-7: a false alert that was raised during a refill stood for good

**Found by** an independent test of the Go client, on real processes.

**It showed** when two of five edges lost their disks, and gateways resent what those had. A door that changed once got one or two more `changes` alerts, confirmed, with complete records that showed no change.

**Cause.** Halfway through the refill, a run saw the old value before the hole and the new one after it, and raised a provisional alert. Later runs took that as given, since some older span in its look-back was still lost.

**Fix.** An alert is taken as given only if the run lacks something that its `without` doesn't name. Otherwise the run knows no less than the one that raised it, and judges it. A silence, and an alert that was already given, stay given.

**Left.** Over four holes of a kind are named as one span. An alert that names such a span, or one that lacked only some sensors, is still taken as given ([relive-4](relive-4.md)).

**Test.** `TestAnAlertThatWasRaisedAcrossALostSpanIsWithdrawnWhenPartOfThatComes`. On real processes, the false alerts are now withdrawn.
