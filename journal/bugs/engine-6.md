# engine-6: a hung disk looks well at HQ

**Found by** an independent test of the engine, on real processes. Each sync of a farm's only edge took a minute. HQ showed no problem.

**Cause.** An edge's health listed its disk's errors, and a disk that hangs returns none.

**Fix.** Health says that the disk is stalled whenever the edge tells its peers so (`edge/inspect.go`).

**Tests.** `TestHeadquartersNamesAHungDisk`.
