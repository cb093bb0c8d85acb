# glass-5: a rule on trends raised and cleared behind a closed gate

**Found by** an independent test of what people are shown. Five hours into service mode, `only while producing | rolling mean 6 hours` raised an alert on one turbine and cleared that of another.

**Cause.** A closed gate only blanked the input. The window went on giving values as old periods dropped out, and those were tested. A sensor that had died did the same.

**Fix.** A window's value has lapsed in a period that brings it no input. It then raises and clears nothing, is a missing member of a merge, and is no input of a later window. The alert is "no longer checked", and coverage names the gate.

**What failed.** The first try made such a value unknown, as on samples. With a tenth of the periods missing, peers then came and went, the farm's median leapt, and one drifting bearing raised over a dozen alerts. So a lapsed value still serves as a peer and as the start of a change, and a hole doesn't restart a `for` of days.

**Tests.** `TestARuleOnTrendsAlertsAsItDoesOnSamples`, `TestAnUpgradeChangesNoEarlierAlert` and `TestRandomRulesOnTrends`.

**Cost.** An alert waits for a period in which its sensors have a row.
