# upkeep-10: A new HQ machine serves a part of the trends as the whole

**Found by** an independent test of the operator's tools.

**Steps.** Replace one of three HQ machines. While it copies the trends, restart the other two in turn. Ask it for trends.

**Expected.** 503 until it has them, as without the restarts.
**Got.** Status 200, with 22,464 of 259,200 rows at first. So it went on until the copy ended.

**Repeated** 3 of 3. **Control:** nothing is restarted.

**Cause.** `pullTrends` (internal/hq/trends.go) sets `isFilled` after a round, also if every pull failed.

**Elsewhere.** The same flag is `Schedule.HasTrends`, so that machine may take a backup with only that part. Not run.

**Open.** No fix is in force.
