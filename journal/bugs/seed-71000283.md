# seed-71000283: a switch's alert ends early when its fast clock is put right in an outage

**It showed** as an alert that ended at 47 s, and not at 62 s. A reboot at 48.6 s put right a clock that was 5 s fast, and lost the samples from 45 s to 51 s.

**Cause.** The backlog was first dated with the old offset, and so filled that pause. The move voided its samples, but not the signs of life that came with them. So the switch counted as known throughout, and its 10 s to clear ran on.
A copy of an entry with both sides of the step also had one sign for all its span.

**Fix.** A move voids the signs of each entry whose samples have all moved, for every report-on-change kind, and gives a copy a sign for each unbroken run. A voided change is no sign either.
Signs join up, and can't be taken out one by one. So a read takes voids first, and a feed that gets one later begins anew. Earlier carries have summed the signs up: a read cuts the vacated span out of those, and reads its signs again.

Subtracting the vacated span instead would depend on order: a copy keeps its first arrival, so a later move into that span would be erased by the earlier void.
An entry keeps its signs while any of its kinds stays, since its gateway was alive then.

**Tests.** `TestSignsOfLifeMoveWithTheirSamples`, `TestVoidedSignsOfLifeLeaveAPause` and `TestAMovedSignLeavesOutThePauseThatAStepHadHidden`.
