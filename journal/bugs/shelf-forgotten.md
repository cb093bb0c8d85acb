# shelf-forgotten: at its farm, a cleared alert stops being `shelved`

**Found by** a reading of the code, after two independent tests had seen `shelved` change on cleared alerts. Open.

**What the manual allows.** A cleared alert is shelved if a shelf was in force when it cleared. So the flag rightly changes when a shelf or its end crosses the link late, or when late input moves the alert's end ([trace-11](trace-11.md)).
Those tests had both, and wanted no change at all. Their records were not gone through one by one.

**What it doesn't.** A farm works the flag out from its ledger's shelves. Each new shelf drops those that ended over seven days ago, and their alerts then lose it. Headquarters keeps it, and no webhook is sent.

**Not tried.** Marking those alerts in the ledger as their shelf is dropped.

**A lead, from reading alone.** If headquarters' leader dies within half a second of a farm's late shelf, the next takes that shelf for applied (`followShelves`).

**Test.** `TestKnownAClearedAlertStaysShelvedAtItsFarm` is expected to fail.
