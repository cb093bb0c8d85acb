# office-10: The peers' median of turbines that face north points south

**Found by** an independent test of the API, access and webhooks.

- **Steps:** Four turbines have a `direction` of 356, 358, 2 and 4 degrees. Ask `GET /alerts/{id}/median`, which **Peers** draws.
- **Expected and got:** 0, and 180.
- **Repeats:** 2 of 2. Control: around 90 degrees.
- **Cause:** `median.series` in internal/web/samples/median.go sorts plain numbers, whatever the sensor's kind.
- **Elsewhere:** `/spectra` doesn't unwrap a direction. The median of states can be a code that none has. The Trends page has a median of its own.

**Open.** No fix is in force.
