# engineer-4: the handover left out alerts that ended or arrived in the shift

An independent test of a reliability engineer's work with 0.6.0 found it.

**Cause.** It went by when they began.

**Fix.** It also looks through the 2,000 unacknowledged alerts before the shift, on each farm. All of them would need a new list in the archive.

**Test.** `TestAHandoverHasWhatEndedOrArrivedInTheShift`.

**Cost.** Up to 2,000 more rows are read for each farm.
