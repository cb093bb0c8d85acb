# record-2: a new snapshot by hand lacked samples that came a day late

**Found by** an independent test of the API and other outputs.

**It showed** when a minute of 30 hours ago was saved, its backlog came, and it was saved again. The second record was complete without a door's change.

**Cause.** Samples over 24 hours late reopen no snapshot, and a new one took all that headquarters had of its time as up to date.

**Fix.** A request for a time over 23 hours old is wanted in a new edition. The farm checks by digest what headquarters has, and sends what differs. Its first record waits for that, which costs a read of the logs and a few round trips.

**Not taken.** Reopening for samples of any age needs the farm to remember every snapshot for as long as headquarters keeps it.

That left a record which fell due before the farm had answered: it said complete of what headquarters had. Such a revision is now marked, stays open, and lists each group as `not_checked`.
The span is empty, since no sample is known to be missing, and all that headquarters has is served.

**Limit.** The earlier snapshot is revised only when a new one covers its time, and keeps its state until then. The README's limits say so.

**Tests.** `TestAnOldTimeIsCheckedAgainstTheLogs`, `TestWhatHeadquartersHoldsOfADoubtedTimeIsCheckedFirst`, `TestAnOldTimeByHandWaitsForTheFarmsCheck` and `TestAnOldTimeByHandIsPartialUntilTheFarmHasCheckedIt`.
