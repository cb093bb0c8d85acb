# seed-94053003: a complete record lacks a slow sensor's last sample for a second

**Found by** that seed, once [seed-94053005](seed-94053005.md) was mended.

**How it showed.** A sensor of 0.1 Hz has irregular times, and its last sample of a window came 2.5 s late. The record was complete without it, and was revised 1.2 s later.

**Cause.** One piece was recorded before that flush, and noted the sensor as silent. The next was recorded after it, and noted nothing. Headquarters kept a noted silence only at the end of what it had, and else went by the samples, whose step was not yet too long.

**Fix.** A note that names a sensor holds while headquarters has no later sample of it (`assemble/sparse.go`). The farm takes it back as it does at a window's end.

**Test.** `TestANotedSilenceHoldsThoughThePieceAfterItNotesNone`, and the seed.
