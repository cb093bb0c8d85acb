# keep-7: a short blackout makes a quiet node silent from up to 20 s before it

**Found by** an independent test of the core, on real processes.

**It showed** after a blackout of 2 s, as confirmed `silent` alerts for nodes that had been heard, and as a complete record that became partial.

**Cause.** No edge that was left had known the process with the connection, so its doubt was dated by the last carry.

**Fix.** The ledger keeps when each of the last 64 processes last reported, which each does once a second (`state/lives.go`). The doubt begins a second before that.

**A second fix.** With no quorum before the blackout, nothing was reported. Each edge now writes down that it is alive, twice a second while the ledger stands still ([listening](../listening.md)).
If the node's edge was alone, and is not back when the farm decides, its last report still counts: nobody else knows better.

**Tests.** `TestAQuietNodeIsUnknownFromJustBeforeABlackout` and `TestAQuietNodeInABlackoutAfterALostQuorum`. The script that found it passes.
