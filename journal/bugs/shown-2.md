# shown-2: `alerts watch` misses a withdrawal during its failover

**Found by** an independent trial of the pages and clients.

**It showed** when the machine that it watched froze, and a late change withdrew a cleared alert. The watch never said so.

**Cause.** After a failover, an alert was news only if one of its times was recent, or it had begun or ceased to be active. A withdrawal changes neither.

**Fix.** The watch remembers the whole status that it last gave, and tells of any other.

**Test.** `TestWatchTellsOfAnyNewStatusAfterItsFailover`.
