# tools-3: a new ledger gave a saved alert a second snapshot id

**Found by** a later test of the operator's tools.

**It showed** when a fault passed while two of three disks were lost. After the ledger was begun again, every edge listed the alert as provisional, under an id that headquarters didn't know.

**Cause.** The end was kept as a notice, which has only the finding. The new ledger took it for a new alert.

**Fix.** The notice of an end now carries the ledger's record. A new ledger goes on from that, with its id, standing and notes.

If the lost edges had committed an alert and told headquarters before the last edge learnt of it, that edge's notice still got another id. So a new ledger now takes an alert from before its start only when headquarters hands it back, with the id that it has there.

**Test.** `TestANewLedgerKeepsTheIdAndStandingOfAnAlertWhoseEndItIsTold`, in `internal/edge/state`, and `TestANewLedgerTakesTheSnapshotIDThatHeadquartersHas`, in the simulation.
