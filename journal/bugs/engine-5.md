# engine-5: an edge that restarts on a full disk judges nothing

**Found by** an independent test of the engine, on real processes. A farm's only edge, or all three, restarted on full disks. No alert came, and false silences were confirmed once there was room.

**Cause.** The view had the edges' earlier processes, and `Judge.Usable` left out every stalled edge. So no lane had a primary, and entries were read and dropped.

**Fix.** If no edge in reach has a sound disk, the stalled ones take the work. They judge from memory, as they do with no restart.

**Tests.** `TestEdgesThatRestartOnFullDisksGoOnAlerting`.

**A limit.** A full disk takes no diary. So if all edges restart, the time since their disks filled is `unjudged` for rules of silence.
