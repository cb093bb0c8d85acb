# caveat-27: the causes of an alert on trends are in neither its snapshot nor its export

**Found by** an independent test of the manual's stated limits, by reading.

**Cause.** The record only named the rows. They could be replaced or deleted later, and `verify` couldn't check the value.

**Fix.** HQ copies what the alert's value depends on, calculates the value from that copy, and saves it with the record. An export has it as `trends.csv`, from which `verify` calculates it once more.
To read the rows at each export would have cost no storage, but a saved revision would then change.

**Test.** `TestAnAlertOnTrendsIsSavedAndExportedWithItsCauses`, and `TestRandomRulesOnTrends`, which checks that the copy is enough for any rule.

**Cost.** 5 bytes a value before compression, by calculation: about 1 MB for an alert that compares a sensor across 90 turbines over 15 days. Earlier records stay without them.
