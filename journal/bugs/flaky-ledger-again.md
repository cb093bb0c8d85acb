# flaky-ledger-again: a test of a new ledger failed now and then

**Found by** a run of CI on a busy computer.

**How it showed.** `TestAFarmAlertsByItsOffsetsOnceItsLedgerIsBegunAgain` saw no alert for turbine 2's second fault. It then passed 80 times on a quiet computer, and failed in one of 24 runs when five copies shared a core.

**Cause.** The test, and not the product. When the new ledger's rule began within 3 s of the last hot sample, that was still the latest value, so it rang at the rule's first tick. The second fault came before that alert had cleared, and was part of its episode.

**Fix.** The edge stays stopped until that sample is stale. The test asks for the same alerts as before.

**Test.** The same.

**Wrong guess.** That the old ledger's alert, handed back by headquarters, hid the fault until its clear arrived. No task follows such an alert.
