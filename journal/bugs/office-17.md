# office-17: A one-farm account can't read its own turbines' clock offsets

**Found by** an independent test of the API, access and webhooks.

- **Steps:** A viewer of farm 1 asks farm 1's edge for `GET /turbines/1/offsets`, or runs `fleet offset 1`.
- **Expected and got:** 200, and 409 with "use the address of one of that farm's edges".
- **Repeats:** 3 of 3. Control: a viewer with no limit.
- **Cause:** `turbineClocks` in internal/web/offsets.go asserts `model.Timekeeper`, which the backend in internal/web/limited lacks.
- **Elsewhere:** It lacks `Metered` and `Gauges` too. So its own edge's `/metrics` have no `windsnap_ingest_*`, and `POST /rules/check` says `ok` where others get `ask`. Both were seen.

**Open.** No fix has been tried.
