# spanner-4: after `drop-ledger`, an open record of a rule with a step stayed partial

**Found by** an independent test of the operator's tools. HQ had every sample, and the step was `marker_not_arrived` for good.

**Cause.** `drop-ledger` kept only the alerts that HQ lacked. No task of the new ledger knew of this one, so nothing sealed its step.

**Fix.** It also keeps those that wait for seals. That alone passed the case, but failed the test in one run of four: the new ledger sealed an earlier alert only if late input happened to reopen it. It now asks for the seals that one lacks.
An edge that lacks such an alert was away in its window, so its samples went with the others' disks.

**Test.** `TestANewLedgerSealsTheStepsOfAnOpenRecord` in the simulation.

**The same kind.** A ledger that was begun again every few seconds, under load, left one record of 136 `not_checked` for good: its alert had been waiting for late samples to cross. Such alerts are kept too, and the new ledger compares their whole pictures. `TestANewLedgerFinishesACheck` in `internal/edge/state` shows it.
That run lost no disk, and its records still said `copies_lost` of a switch, and of a time before the first sample. None lacked an acknowledged sample. A new ledger can't know what the last one had lost, and the runbook says so.
