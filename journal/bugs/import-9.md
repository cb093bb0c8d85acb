# import-9: an alert stays active for ever once its feeder or turbine is gone

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** The farm-wide task went on, and dropped the episode of a key that it no longer had.

**Fix.** [A task keeps one binding](../imports.md). An alert whose key has no heir ends with its task.

**Tests.** `TestAnAlertEndsWithItsFeeder`, `TestNoCommandStopsTheLedgerWhateverIsImported`.
