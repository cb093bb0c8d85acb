# pilot-14: Three alarm codes with one time make a COMTRADE file of 851 MB

**Found by** an independent test of the product as a site would first use it.

- **Steps:** A turbine has 200 steady switches. It trips, and sends three codes with one time. Export as COMTRADE.
- **Got:** A million rows of 201 channels, for about 200 values. **Control:** With codes 0.1 s apart, 0.5 MB.
- **Cause:** `gridOf` in internal/export/resample.go takes the codes' 1 ns for the step. Its guard bounds rows, but not rows times channels.

**Open.** No fix is in force.
