# K28: with no quorum, an alert stays active while some of its input is out of reach

**Found by** the audit.

**State.** No fix is possible. The edges in reach see the same whether the fault has passed or not, and promise 12 forbids an all-clear that they can't know. The alert ends, at its true time, when the input is back.
The manual has it among the limits.

**Test.** `TestAlertIsNotClearedForWantOfItsLookBack` wants just that.
