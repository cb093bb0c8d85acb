# record-510: records kept a gap in a switch that had got a new id

**Found by** load under faults on real processes. A later snapshot of the same time had no gap.

**Cause.** A Sparkplug node went on at another edge with no message missed. The doubt about its first connection was voided only under the newest id, and records from before the import read the old one.

On the batch protocol, a taker that had yet to hear of the import logged the old id alone. That was passed on only if it had periodic samples, so the new id lacked a switch's change.

**Fix.** The doubt is voided under each id, and every such batch is passed on.

**Tests.** `TestASwitchIsKnownUnderBothItsIDsThroughABridgesMove`, `TestANewIDHasTheBatchesOfASwitchThatCameUnderTheOldOne`, and seed 77000054.
