# upkeep-6: A restore revives an ended shelf, and critical alerts reach nobody

**Found by** an independent test of the operator's tools.

**Steps.** Shelve a rule on all farms. Back up. End the shelf, and let the farm confirm that. Restore. Cause a new fault.

**Expected.** The shelf stays ended, as one for a single farm does. The manual doesn't list shelves among what a restore takes back.
**Got.** HQ has the shelf in force, and the farm says "Nothing is shelved". The new critical alert is shelved at HQ, and no webhook is sent. `fleet` shows no problem. A shelf can last 90 days.

**Repeated** 3 of 3, and in one other run. **Control:** the shelf names the farm too.

**Cause.** `storeShelves` (internal/hq/shelves.go) ignores a farm's newer copy of a shelf for all farms. `confirmShelves` takes that newer version as confirming HQ's older one, so nothing shows the difference.

**Elsewhere.** Such a shelf whose expiry was changed after the backup.

**Open.** No fix is in force.
