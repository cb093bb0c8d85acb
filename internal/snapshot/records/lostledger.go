package records

// LedgerLostReason is why an alert is unjudged that was still provisional when its farm lost its ledger.
const LedgerLostReason = "Its farm's ledger was begun again while it was provisional, so it can be neither confirmed nor withdrawn."
