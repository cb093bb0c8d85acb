# unlisted: a sensor that an import has added or taken out is listed as silent

**Found by** a lead from an independent test of imports.

**It showed** in a story. A window that reached past an import listed a sensor that it had taken out as `source_silent`, though its gateway went on sending. So did one that reached back before a sensor was added.

**Cause.** A farm had one reason for every time of which it had nothing.

**Fix.** The ledger keeps what each import took away, as for [check-4](check-4.md). Such a time is `not_in_catalogue`.

**Tests.** `TestASensorThatAnImportTakesOutIsNotSilent` and `TestAnOldTimeIsReadByTheCatalogueOfThatTime`.

**The simulation's check** did not know the new reason, so a sweep's seeds 1905012 and 1905041 (`-draw field,clocks,backlogs,stamps,faults`) failed on records that were true.
It now takes the reason only for a kind that the script adds, until that import can have reached the farm. `TestAnAlertsWindowReachesBackBeforeASensorWasAdded` plays that. A raised count is still open: [relive-3](relive-3.md).
