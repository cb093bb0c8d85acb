# trace-11: A farm and HQ disagree for good on which alerts were shelved

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** With the link down, shelve a turbine at one end, and clear its alert at the other.
- **Expected.** One answer once the link is back. "A cleared alert stays as it was when it cleared."
- **Got.** `shelved=true` finds different alerts at the two ends. At the farm, a cleared alert's flag changes afterwards.
- **Repeats.** 2 of 2. The control passed 2 of 2. Most runs of the load with shelves met it too, also when late input moved an end.
- **Cause.** `internal/hq/rows.go`, `put`, fixes the flag at the first end that HQ sees. `internal/web/alerts/shelved.go`, `isShelved`, works it out afresh at a farm.

**Open.** No fix is in force.
