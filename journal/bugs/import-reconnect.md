# import-reconnect: a switch that edges read is unknown for a moment after an import

**Open. Found by** the seeds from 77,000,000, in about a quarter of those whose edges read turbines.

**It shows** when an import changes a turbine's sensors, so that its edges connect again, while one edge is refused the sensor, is paused or is slow. The gap is listed, and lasted from 40 ms to 1.4 s. No alert was lost.
In seed 77000178 the other reader is killed 0.2 s before the import, and one periodic sample is lost too. That is not excused, so the seed fails.

**Cause,** traced in seed 77000107 alone. A new connection that doesn't read the switch says that its value is lost. The old writer is still reading it, but a retired reader is in no `Status`, so nobody knows.
In another case the old writer hung up at once, as it does when what it reads changes.

**What should end it.** Give a retired reader's spans to its successor's `Status`.

**Test.** `TestKnownAnImportLeavesNoGapInASwitchThatEdgesRead` is expected to fail. The seeds excuse such a gap for 6 s after the import, and through any fault that lies within 6 s of it.
