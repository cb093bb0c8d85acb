# shelf-forgotten: at its farm, a cleared alert stops being `shelved`

**Found by** a reading of the code, after two independent tests had seen `shelved` change on cleared alerts.

**What the manual allows.** A cleared alert is shelved if a shelf was in force when it cleared. So the flag rightly changes when a shelf or its end crosses the link late, or when late input moves the alert's end ([trace-11](trace-11.md)).
Those tests had both, and wanted no change at all. Their records were not gone through one by one.

**Cause.** A farm works the flag out from its ledger's shelves. Each new shelf dropped those that had ended over seven days ago, and their alerts then lost it.

**Fix.** A shelf stays while an alert that the farm remembers has cleared under it. A mark on those alerts would go wrong when late input moves an end. Headquarters takes none back that is older than it keeps its own.

**The same kind.** If headquarters' leader died within half a second of a farm's late shelf, the next took that shelf for applied. That it is due is now stored with the shelf.

**Tests.** `TestAClearedAlertStaysShelvedAtItsFarm` in `internal/edge/state`, and `TestALateShelfCountsThoughHeadquartersStopsAsItComes` in `internal/hq`.
