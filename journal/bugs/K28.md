# K28: with no quorum, an alert stays active while some of its input is out of reach

**Found by** the audit.

**State.** No fix is possible. Take two outages that differ only in the samples on the edges that are away: in one the fault has passed, and in the other it has not. The edges in reach have the same input in both, so they show the same.
To show an end would be an all-clear that they can't know, which promise 12 forbids, and no webhook takes one back. The alert ends, at its true time, when the input is back. The manual has it among the limits.

**Test.** `TestAlertIsNotClearedForWantOfItsLookBack` wants just that. `TestAnAlertStaysActiveWhileWhatCouldProlongItIsOutOfReach` plays both outages.
