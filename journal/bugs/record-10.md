# record-10: an old gap keeps an alert's value from being checked

**Found by** the long exam, which failed in 1 of 275 runs, and then by an independent check of clients' records.

**How it showed.** Backlogs withdrew a `compare with farm` alert. Another turbine had skipped a second, 20 s earlier and far outside the rule's look-back.
The record gave no `recomputed_value`, though its samples gave 25 and the alert 35.

**Cause.** Headquarters skipped its check of the value if any gap began before the alert. That also hid a standing alert's `value_mismatch`.

**Fix.** Only a gap within the look-back counts, plus the age at which the tested sensors go stale. It costs nothing.

**Test.** `TestOnlyAGapThatBearsOnTheValueKeepsItFromBeingChecked` slides a gap through the window, for a withdrawn and a confirmed alert.
