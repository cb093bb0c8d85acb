# engineer-6: counts included withdrawn alerts

An independent test of a reliability engineer's work with 0.6.0 found it.

**Cause.** They did not look at the standing.

**Fix.** Those are counted apart, as `withdrawn`, unless the search is for them.

**Test.** `TestCountsLeaveOutWithdrawnAlertsAndSaySo`.
