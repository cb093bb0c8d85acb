# seed-71850857: an edge that gets a turbine back doubts a clock that was corrected meanwhile

**Found by** a sweep of the simulation.

**It showed** as a gap of 42 ms at a clock's step, first `source_silent`, then `not_arrived` for 113 s, and then `source_silent` again. The farm had nothing to send.

**Cause.** A lane keeps its watch of the kinds that no rule reads (`waits.unread`) while its turbine is on another edge.
This one had last seen a sample at 5 s. The clock stepped back 12 s at 20 s, and another edge corrected that. The turbine returned at 70 s.
The watch went on from its old sample, so it saw a pause and no step. It dated each message with no offset, found that the message had one, and prolonged its doubt. That had not ended when the story did, at 214 s.
Snapshots of the turbine waited for the full two minutes of `LongestHold`. As read from the code, a new alert's record would have waited too, and the alert itself would not.

**Fix.** A new channel clears its kind's part of that watch.

**Test.** `TestAClockThatWasCorrectedElsewhereHoldsUpNoRecord`. The seed had moved off the bug.

**Cost.** None.
