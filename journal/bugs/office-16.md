# office-16: A one-farm account's grid report says that HQ has no snapshot, when it has

**Found by** an independent test of the API, access and webhooks.

- **Steps:** The manual's own grid rule saves a dip `from all farms`. A viewer of farm 1 asks for the report.
- **Expected:** Farm 1's rows, or a refusal, or the true reason.
- **Got:** 200, with "headquarters has no snapshot of its voltage or power at that time". HQ has a complete one. That the snapshot itself is refused is a stated limit. This untrue sentence is not.
- **Repeats:** 2 of 2. Control: a viewer with no limit.
- **Cause:** `find` in internal/web/grid/grid.go takes every error of `Scope` for "not saved".

**Open.** No fix is in force.
