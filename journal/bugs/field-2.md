# field-2: a register's "no value" is a good reading

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** Nothing knew a maker's marks, so 0x8000 was -3276.8 °C, and cleared an alert.

**Fix.** A row can name its marks, and the usual ones are bad where its range rules them out. The edge flags them before it logs them, on every protocol. See [no-value.md](../no-value.md).

**Test.** `TestMarksForNoValueAreToldFromReadings`, `TestABatchsMarkForNoValueIsABadSample`, `TestAMarkForNoValueIsABadSample` and `TestAMarkForNoValueNeitherClearsNorRaises`.
