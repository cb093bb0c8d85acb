# seed-87750009: the simulation's gateway left out samples of a rounded second

**Found by** a sweep of the simulation.

**It showed** as one acknowledged sample in nearly every second that no record had or listed, for two sensors of a gateway with rounded times and staggered sensors.

**A wrong guess** was the count that tells copies from returns ([rounded-slow](rounded-slow.md)).

**Cause.** The test bed's. Its gateway began a new JSON record only when the record's first sensor came again. Where another came again sooner, the second value took the first one's key, and both were noted as sent. The farm never had it.

**Fix.** A record ends when any sensor comes again (`moments` in `send_field_test.go`). No check has changed, and the seed passes.
