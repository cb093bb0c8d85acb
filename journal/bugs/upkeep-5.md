# upkeep-5: One HQ machine's wrong date deletes saved snapshots on all three

**Found by** an independent test of the operator's tools.

**Steps.** Set a retention of 30 days. Save a snapshot. Restart one of three machines with its clock 40 days ahead, and let it lead for a minute. Put its clock right.

**Expected.** The snapshot stays. The manual does ask for NTP, but trends guard against this very fault (`Store.look`).
**Got.** The snapshot, a minute old, is 404 on all three machines for good.

**Repeated** 3 of 3 in which that machine led. **Control:** the clock is right.

**Cause.** `tidy` (internal/hq/retention.go) takes the cutoff from the leader's own clock, one minute after it is elected. It compares that with no other machine or farm.

**Elsewhere.** The wrong cutoff stays in `index.Expired`, so `isPastRetention` should go on dropping resent alerts until that date. `Bucket.Prune` also goes by one clock. Neither was run.

**Open.** No fix is in force.
