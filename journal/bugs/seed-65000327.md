# seed-65000327: an alert was confirmed at a wrong time, after a step back of two flushes

**Found by** a sweep of the simulation.

**Cause.** The second run led up to the first run's last piece, which had come on time. The watch took that for a source that had caught up, and ended its doubt.

**Fix.** That piece must have only just come.

**Test.** `TestADoubtOutlastsASecondRunThatLooksLikeAResend`.
