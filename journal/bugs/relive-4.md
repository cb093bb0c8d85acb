# relive-4: a dead sensor let true alerts be withdrawn

**Found by** an independent test of the fix of [peer-7](peer-7.md), which caused it.

**It showed** as 12 of 120 confirmed alerts withdrawn, after two of five edges lost their disks and one late sample came.

**Cause.** A span in an alert's `without` was taken to mean that it had been raised on nothing there. It also names spans in which only another sensor was missing.

**Fix.** Each such span says whether it was empty, and only those count. The ledger has since come to keep that apart from `without` ([peer-7](peer-7.md)).

**Test.** `TestAnAlertThatLackedOnlySomeOfASpanStandsWhenAllOfItIsLost`.
