# K23: drawn stories with untimed samples fail now and then

**Found by** the simulation, in 3 of 60 stories that were drawn by hand. Their seeds were not kept.

**Drawn again,** with faults and no jitter, 6 of 60 fail. In each, the first violation is a sample that an edge read on waking from a pause, and dated then, up to 15 s after it came.

**Cause.** Such a sample's time is when its edge reads it. A process that has stood still knows only that it came during the stall.

**Not tried.** The kernel's time of receipt is not kept for each message of a TLS stream. Refusing what is read on waking would make the gateway send it again, later still. Send times.

**Test.** `TestKnownAnUntimedSampleThatIsReadOnWakingKeepsItsArrival`, an expected failure.
