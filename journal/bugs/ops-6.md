# ops-6: beginning a farm's ledger again withdrew a true alert

**Found by** a later test of the operator's tools.

**It showed** with an alert that the last edge had shown, and got to HQ. The new ledger withdrew it as raised "under a version of the rule that was no longer in force".

**Cause.** No task of the new ledger judges that time, which was taken for an edited rule.

**Fix.** An alert from before the ledger began is ended. Nothing can judge it again, so it is confirmed on the input that there was, as when a wait for input runs out: it keeps its `without`, and its reason says so.
At first it stayed provisional for good, against promise 8. The cost of deciding is that one which a review would have withdrawn now stands. An alert that was collecting at the loss still gets no more samples.

**Test.** `TestANoticeFromBeforeTheLedgerIsNotWithdrawn`, in `internal/edge/state`, and `TestAnAlertOfALostLedgerDoesNotStayProvisional` in `internal/hq`.
