# upkeep-3: `fleet retire` at HQ loses the only copy of the trends

**Found by** an independent test of the operator's tools.

**Steps.** Move an HQ of one machine to a new one. It has 600 days of imported trends. Join the new machine. Wait until it is ready and `fleet` shows no problem with either, and 3 s more. Retire the old one, without `--lose-data`, and stop it.

**Expected.** A refusal while the trends are being copied.
**Got.** "Retired hq1." HQ then had 269,568 of 1,036,800 rows, and none if there was no 3 s wait. `fleet` said nothing, before or after. The runbook's next step is `wipe`. Farms have only the last 32 days.
Here 47 MB take about 15 s to copy. The manual allows 95 GB for each farm and year.

**Repeated** 3 of 3. **Control:** the operator waits until the new machine serves every row.

**Cause.** `mayLeave` (internal/hq/leave.go) asks only `archive.Standings`, and `reportSelf` counts only packs. Trends are outside the archive. No health shows that they are being copied.

**Elsewhere.** `join --replace` at HQ uses the same check. `Keeper.Spare` at a farm doesn't look at trends either.

**Open.** No fix is in force.
