# lever-9: after `drop-ledger`, a step of an earlier version of its rule was never sealed

**Found by** an independent test of the operator's tools. It is the rest of [spanner-4](spanner-4.md): a new name or an import was enough.

**Cause.** The new ledger had never run that version, and so declined the alert.

**Fix.** HQ hands such an alert back with its rule and catalogue (`records.Former`).

**Test.** `TestANewLedgerSealsTheStepsOfAVersionThatItHasNeverRun` in the simulation.
