package records

// LedgerLostReason is why an alert is confirmed that was still provisional when its farm lost its ledger.
// As when the wait for some input runs out, it stands on what there was.
const LedgerLostReason = "Its farm's ledger was begun again, so it can't be judged again. It stands on the input that the farm then had."
