# audit-1: the audit called a true alert invented

**Found by** a run of `go run ./audit -seed 7704 -story blackout`, which reported `not-sent` and `invented` once in two runs.

**It showed** as an alert of the rule on the farm's mean power, dated 0.6 s before the story began.

**Cause.** The fault was the audit's. `windsnap up` starts a generator, which sent for half a second before the audit stopped it. The audit's record has none of that.

**Fix.** The audit takes the generator out of `layout.json`, and uses only its certificate. No check has changed.

**Test.** None of its own: the generator no longer runs.
