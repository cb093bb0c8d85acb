# upkeep-11: One damaged byte leaves a hole in the trends of every later backup

**Found by** an independent test of the operator's tools.

**Steps.** Change one byte of the trends on one of three HQ machines, before that part is first backed up. Let it back up. Wait until it has mended itself, and for three more backups. Restore.

**Expected.** Every row, since all three machines had them all.
**Got.** 8,634 of 8,640 rows, with status 0. That is one kind's ten minutes, on every turbine. The bucket itself is not damaged, so a scrub of it would not help.

**Repeated** 3 of 3. **Control:** no byte is changed.

**Cause.** `giveTrends` (internal/hq/backup/trends.go) names a part by the digest from before it is read. `ReadPart` leaves out damaged rows with no error. Once mended, the part has that digest again, and `Has` skips it.

**Elsewhere.** Packs avoid this: `givePacks` names a damaged one by its bytes.

**Open.** No fix is in force.
