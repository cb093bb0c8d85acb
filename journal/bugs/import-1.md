# import-1: adding a turbine crashes every edge of its farm, and again at every start

**Found by** an independent test of rules and the catalogue, on real processes. A `compare with neighbours` rule ran, and the new turbine had an alert dated before the import.

**Cause.** A task took up the newest catalogue for all its time. The ledger filed its finding under the older one, which lacked the turbine, and `Apply` followed a nil pointer in a committed command.

**Fix.** [A task keeps one binding](../imports.md), so no such finding is made. A ledger that already has the command files the alert under its task's version, and starts. A task or prefix whose steps panic now stops alone, and coverage says so.

**Checked.** 300 random ledgers were applied by release 0.2.0's logic and by today's at the old level. The earlier one panicked in 234. In the 19,266 commands before those, the states were equal byte for byte.

**Seals.** A panic while an alert's steps were worked out for a seal still stopped the process. It now costs only that seal, and the record says that the step is not sealed.

**Tests.** `TestNoCommandStopsTheLedgerWhateverIsImported`, `TestATurbineIsNotSilentBeforeItIsAdded`, `TestATaskThatPanicsStopsAloneAndSaysSo`, `TestAPanicInASealCostsOnlyThatSeal`.
