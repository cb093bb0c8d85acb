# wire-18: `more_of` with a newer farm drops the connection

**Found by** an independent test of the clients and connectors.

- **Steps:** Save a snapshot. An import adds farm 2, and gives one of that snapshot's sensors a new id. `POST /snapshots {more_of, farm: 2}`.
- **Expected:** an answer. **Got:** the connection closes. HQ goes on. A newer turbine or sensor gets an untrue "farm 1 has no turbine 2", or "No sensor is called 'sway'".
- **How often:** 3 of 3.
- **Cause:** `web/alerts/byhand.go: resolve` finds the farm in the new catalogue, and then uses the old one.

**Open.** No fix has been tried.
