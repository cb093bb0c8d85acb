# office-20: Requests that come together pass the limit of 20 snapshots by hand

**Found by** an independent test of the API, access and webhooks.

- **Steps:** 60 requests at once.
- **Expected and got:** 20 taken, and 21 to 24.
- **Repeats:** 4 of 4. Control: one after another gives 20.
- **Cause:** `store` in internal/web/alerts/byhand.go counts, and then stores, with no condition.

**Open.** No fix has been tried.
