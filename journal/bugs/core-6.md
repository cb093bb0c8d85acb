# core-6: a turbine that has gone dark is never `silent`, if it has a report-on-change value

**Found by** an independent test of the engine.

**How it showed.** `read all sensors | group by turbine | alert if silent for 10s` never rang for two dead turbines.

**Cause.** A value that the farm restated counted as hearing its sensor, even where nothing showed its gateway to be alive.

**Fix.** Such a hearing is marked as presumed, and counts only for a key that has no periodic sensor.

**Two worlds.** A key of nothing but such sensors is never silent: its gateway sends nothing when all is well. The rule's coverage lists those as `no_sign_of_life`, and a heartbeat ends that.

**Tests.** `TestCoverageSaysThatAGatewayWithNoSignOfLifeIsNeverSilent`, `TestAValueThatRestsOnNoSignOfLifeIsOnlyPresumedToBeHeard` and `TestAPresumedHearingCountsOnlyForAKeyWithNoPeriodicSensor`.
