# K29: with two edges away, an old report-on-change value gives a false provisional alert

**Found by** a story of the simulation.

**State.** No fix is possible. The edges that are left see the same whether the value has changed on those that are away or not. To raise nothing would hold back the true alert in the other case, against promise 7.
Promise 8 asks that it be provisional, and withdrawn when they return, and it is. The manual has it among the limits.

**Test.** `TestStandbyOfAMomentVouchesForNoOldValue` wants it never to be confirmed. `TestAlertOnAnOldGateIsProvisionalWhetherOrNotThatHasChanged` plays both histories:
in each the alert is shown while the edges are away, as provisional and with the gate in `without`. It is confirmed in the one, and withdrawn in the other.
