# lever-1: a farm that was put back from disk images disagreed with HQ on its alerts

**Found by** an independent test of the operator's tools. An alert that had been cleared by hand was active again at the farm alone, and hid its sensor's next fault. Another stayed active at HQ, and a third lost its acknowledgement there.

**Cause.** An image takes back each alert's count of changes. HQ ignored the farm's word until that had caught up, and then took it whole.

**Fix.** HQ answers a word that is behind its own with its count and what people had done (`records.Ahead`). The ledger takes those only if it truly is behind, so a message that was merely overtaken changes nothing. If the farm has counted past HQ, what it lacks is sent as if it had just been done at HQ.

**Rejected.** Raising every count once HQ has noticed the image. Alerts cross before the health that shows it.

**Two faults of that fix,** which an independent test found. A clear that had only added a note to an ended alert was handed back once late input revived the alert, and cleared it (`TestANoteOnAnEndedAlertIsNoClearByHand`).
And an alert that late samples had withdrawn was lifted in its old state, and rang again (`TestAFarmsOldJudgementIsNotLiftedOverItsLaterOne`).

**The judgement.** An alert that was withdrawn or got another value after the image was not put right at the farm. In a story of that, headquarters then took the farm's next word, and a latched alert hid its next fault.
The ledger now dates each such change (`Rejudged`), since a Rev can be counted twice. Headquarters passes over a word with an earlier judgement, and hands back its own (`records.Judgement`). After a put-back it also asks for the ended alerts that have changed since.
The task would find the old judgement again, so the alert keeps that as `Overruled`, and a finding of it changes nothing. If only one of the two is a withdrawal, the episode is ended as by hand, so that a fault that lasts rings again.
Alerts on trends are left alone: the farm takes its rows back, and judges those.

**Tests.** `TestAFarmThatIsPutBackRegainsWhatPeopleDidToItsAlerts` and `TestAFarmThatIsPutBackRegainsItsLaterJudgement` in the simulation, `TestALedgerThatHasGoneBackKeepsTheJudgementThatItIsHanded` and `TestAFarmThatIsPutBackHearsOfAWithdrawal`.
