# seed-93000311: a dead gateway's silence was listed as `not_dated`

**Found by** an independent test of the engine and its checks.

**It showed** for a gateway with a right clock, which sent each flush newest first and died one message into a flush. All 48 s after that were `not_dated`.

**Cause and fix.** Those of [seed-71850036](seed-71850036.md).

**Test.** The seed, in `once_failed.txt`.
