# record-7: a marker that was held for 15 minutes was given up

**Found by** an independent test between farm and headquarters.

**It showed** after a rule was stalled for 16 minutes: its record stayed partial, though the logs had all its input.

**Cause.** A shipped cut waited 15 minutes for its seals. When it ended, no marker was sent again.

**Fix.** It waits 24 hours, for which a task may judge that time. Its samples count against `outbox_mb` meanwhile.

**Tests.** `TestACutWaitsHoursForItsSeals` and `TestARuleThatStallsForLongIsStillSealed`.
