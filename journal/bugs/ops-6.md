# ops-6: beginning a farm's ledger again withdrew a true alert

**Found by** a later test of the operator's tools.

**It showed** with an alert that the last edge had shown, and got to HQ. The new ledger withdrew it as raised "under a version of the rule that was no longer in force".

**Cause.** No task of the new ledger judges that time, which was taken for an edited rule.

**Fix.** An alert from before the ledger began is ended. If it was provisional, nothing can judge it again, and its standing becomes `unjudged`. It keeps its `without`, and sends no `alert_confirmed`.
So does one that a restore has made provisional again after its farm has forgotten it. An alert that was collecting at the loss still gets no more samples.

| Tried first | Why not |
|---|---|
| It stays provisional | That says that a verdict will come |
| It is confirmed on the input that there was | A false alert then stood as confirmed, as an independent review of the checks pointed out |
| The new ledger's tasks judge that time (on paper) | Most of its samples went with the same disks, and so did the episodes before it |

**Tests.** `TestANoticeFromBeforeTheLedgerIsNeitherConfirmedNorWithdrawn`, in `internal/edge/state`. `TestAnAlertOfALostLedgerDoesNotStayProvisional` and `TestAnAlertThatItsFarmHasForgottenEnds`, in `internal/hq`.

**A stated limit.** Such an alert is never confirmed or withdrawn, and says so.
No fix is possible for the kind. Take an alert on `above 95` that was raised just after a hole, whose samples had reached only the two lost disks. If they were hot, the episode began in the hole, and the alert must be withdrawn. If they were cool, it must be confirmed.
All that is left, at the farm and at HQ, is the same in both.
