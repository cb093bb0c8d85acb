# upkeep-2: After a restore, a saved snapshot by hand is empty for good

**Found by** an independent test of the operator's tools.

**Steps.** Back up. Import a change of the catalogue, such as one more turbine. Save a snapshot by hand of an old turbine. Restore.

**Expected.** The farm sends it again, complete. Its log has every sample, and alerts of rules do come back in this case.
**Got.** It is `partial`, with no sample and no list of what is missing. `snapshot status` fails: "hq1 does not have version 3 of the catalogue". The farm says "ask headquarters". It was the same after 400 s.

**Repeated** 3 of 3, and in one other run. **Control:** the backup has the import.

**Cause.** `newRow` (internal/hq/intake.go) stores a closed, void record if the catalogue's version is unknown. Only `RecoverRule` fetches a lost catalogue, and `AwaitsRule` (internal/hq/restore/rules.go) leaves out every row with `ByHand`.
So the row stays closed even when another alert brings that catalogue back. `forgetRules` (internal/edge/state/line.go) also lets the farm drop the catalogue once the cut has ended.

**Elsewhere.** The snapshots by hand that windsnap adds for late streams, and an HQ that is put back from a disk image.

**Open.** No fix is in force.
