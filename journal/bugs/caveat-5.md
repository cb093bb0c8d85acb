# caveat-5: nobody was paged for a short fault after a restore

**Found by** an independent trial of the manual's stated limits.

**It showed** when HQ had stored a critical alert, and was lost before it could deliver that. The first guess, an alert that began and ended while HQ was lost, did not show it.

**Cause.** Of the alerts that a farm sent again, only active ones were announced.

**Fix.** Each that is unacknowledged and not withdrawn is announced as a possible repeat. A page says that too.

**Test.** `TestAnEndedAlertThatARestoreLostStillPages` in `hq`.

**Cost.** After a restore, people may be paged once more for faults that have ended.
