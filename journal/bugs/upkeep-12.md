# upkeep-12: Samples that a retired edge had not yet summed never reach the trends

**Found by** an independent test of the operator's tools.

**Steps.** Move a farm of one edge to a new machine. Its gateway is stopped for that, until the ten minutes are over. Retire the old edge without `--lose-data`.

**Expected.** A row for those ten minutes.
**Got.** No row, 4 minutes after their end. A snapshot of the same samples is complete. The row is right if the gateway goes on sending.

**Repeated** 3 of 3, and in one other run. **Control:** the old edge stays.

**Cause.** `enterNew` (internal/edge/trending/account.go) opens no account for entries that a census has copied. The edge that should answer for them has gone.

**Elsewhere.** Any farm where both holders of a period leave before it is summed, and late samples that wait to be summed.

**Open.** No fix is in force.
