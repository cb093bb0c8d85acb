# pilot-13: The grid report can't read steady report-on-change values

**Found by** an independent test of the product as a site would first use it.

- **Steps:** Voltage and power report on change, as the manual asks of a subscription. They are steady, and then dip and trip. The snapshot is complete.
- **Got:** Dip and outcome `not known`, with no note.
- **Control:** They change a little before and after.
- **Cause:** `read` in internal/web/grid/read.go drops the value from before the window. `level` and `findTrip` count samples, and not how long a value stood.

**Open.** No fix is in force.
