# event-marks: events have no mark of a doubtful clock, and a trend rounds a large code

**Found by** the authors of [the event log](../event-log.md), and an independent test of slow faults.

**Nothing was changed.** The manual says both. An event "carries no mark of a doubtful clock", and moves when its clock is corrected. A trend's values "are float32s", so a code above 16,777,216 is exact only in events and snapshots.
Either would take a new field in the stored trends. No independent reader has yet agreed that they are no bugs.
