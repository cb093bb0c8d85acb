# count-2: on a starved farm, an alert's `latest` was from minutes after its end

**Found by** an independent check of clients' records, on seven alerts of two overloaded runs. It was put right within a minute.

**Cause.** A round of reading takes its alerts from the ledger once, but each reading went up to the time at which its turn came. An alert could end meanwhile.

**Fix.** A reading goes no further than the time at which its alert was taken. The finder's runs were not repeated.

**Test.** `TestAReadingThatHasWaitedGoesNoFurtherThanItsAlertWasKnownToLast`.
