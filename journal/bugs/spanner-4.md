# spanner-4: after `drop-ledger`, an open record of a rule with a step stayed partial

**Found by** an independent test of the operator's tools. HQ had every sample, and the step was `marker_not_arrived` for good.

**Cause.** `drop-ledger` kept only the alerts that HQ lacked. No task of the new ledger knew of this one, so nothing sealed its step.

**Fix.** It also keeps those that wait for seals. That alone passed the case, but failed the test in one run of four: the new ledger sealed an earlier alert only if late input happened to reopen it. It now asks for the seals that one lacks.
An edge that lacks such an alert was away in its window, so its samples went with the others' disks.

**Test.** `TestANewLedgerSealsTheStepsOfAnOpenRecord` in the simulation.
