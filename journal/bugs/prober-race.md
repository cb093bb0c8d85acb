# prober-race: Modbus's prober read a block's state as the poller wrote it

**Found by** the race detector, in CI. It came with the fix of [outside-3](outside-3.md), and no release had it. The prober never used what it read.

**Fix.** A link with no pacing returns before it looks (`edge/ingest/modbus/link.go`).

**Tests.** Six of that package's failed under the detector.
