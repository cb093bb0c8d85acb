# left-105: One lost disk loses acknowledged samples, just after a retirement

**Found by** an independent test of what earlier fixes had left.

One of four edges is retired with no `--lose-data`. As the command returns, another loses its disk. About 220 of 1,576 samples are `copies_lost`, though the retired edge still runs. With 25 s between, none is. The manual says that a real farm's copying can take over an hour.
Cause: `Edge.retire` (internal/edge/leave.go) removes the edge first, and the others copy afterwards.

**Open.** No fix is in force.
