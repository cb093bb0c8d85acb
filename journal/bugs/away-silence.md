# away-silence: a silence ended with nothing heard

**Found by** reading the code, and shown by a test of the stage alone. No release had it.

**How it showed.** A task took over an active `silent` alert just after a span that only absent edges could have heard. It cleared the alert.

**Cause.** Such a span counts as heard for an episode that began after it, so that a backlog's faults can end. That went by the episode's last event, or by its task's start, so it also held for an older silence.

**Fix.** It never counts for an episode whose alert is a silence.

**Test.** `TestWhatAbsentEdgesMayHaveHeardEndsAFaultButNoSilence`.
