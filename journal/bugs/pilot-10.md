# pilot-10: Replay takes an export's turbines for the whole farm

**Found by** an independent test of the product as a site would first use it.

- **Steps:** Six turbines give 2,000 kW each. Export one turbine's alert. Replay `read power | group by farm | take total | critical if below 7000`.
- **Expected:** No alert, or a word of the absent turbines. **Got:** "The snapshot is complete", and a critical alert: the farm is 2000 kW.
- **Also:** A turbine whose gate's sensor was not exported is passed over unsaid. A real trip in the export gave "0 alerts".
- **Control:** The export has the whole farm's power.
- **Cause:** `trim` in internal/export/replay.go takes absent turbines and kinds out of the catalogue, so they are no missing members. `Source` has no note for them.
- **Elsewhere:** Counts, feeders, and `compare with farm` over a few neighbours.

**Open.** No fix has been tried.
