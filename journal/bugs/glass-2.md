# glass-2: on trends, a period with two producing states didn't count as producing

**Found by** an independent test of what people are shown. A turbine that went between producing and curtailed in every period was hot for two days, and raised nothing.

**Cause.** A gate on states or bits held only if a period's extremes were equal.

**Fix.** It holds if every whole number between them passes. A maker's numbers for two such states need not be adjacent, so it also holds if both extremes pass and the variance is the greatest that they allow, which shows that nothing lay between them.

**Tests.** `TestAGateHoldsIfEveryStateOfAPeriodPasses`, `TestARuleOnTrendsAlertsAsItDoesOnSamples`.

**Cost.** A gated window's value may move at the upgrade, as more periods count.
