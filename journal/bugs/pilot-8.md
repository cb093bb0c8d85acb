# pilot-8: The grid report misses a dip that headquarters has saved

**Found by** an independent test of the product as a site would first use it.

- **Steps:** The sheet has `voltage L1`, `L2` and `L3`. L2 dips, and a rule saves all phases. A farm-wide rule on L1 alone fires nearer to the report's time.
- **Expected:** One dip on each turbine. **Got:** 0 dips, and no note.
- **Control:** No rule on L1.
- **Cause:** `sources.add` in internal/web/grid/grid.go keeps one alert for a turbine, not one for each kind.
- **Elsewhere:** A nearer snapshot that is shorter, or partial, hides a whole one in the same way (from the code).

**Open.** No fix is in force.
