# pilot-9: The grid report takes any sensor with "grid voltage" in its name for a phase

**Found by** an independent test of the product as a site would first use it.

- **Steps:** The snapshot also has `grid voltage unbalance`, in %. One turbine dips once, to 500 V.
- **Got:** 11 dips, the deepest to "0.1 %". A turbine at a steady 690 V has 10 dips.
- **Control:** The sensor is called `unbalance`.
- **Cause:** `IsGridVoltage` in internal/catalog/grid.go matches part of a name, and ignores the unit.
- **Elsewhere:** `grid voltage THD`, `phase voltage angle`, `grid voltage setpoint`.

**Open.** No fix is in force.
