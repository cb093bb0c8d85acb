# inlet-8: a bad status from a server's start holds for good

**Found by** an independent test of the clients and connectors, and as peers-12 by another.

**It showed** when a server gave BadWaitingForInitialData, and then a good value with the time of its last change. The rule that it gates missed its alert.

**Cause.** The latest time holds, and the failure was dated when it was seen.

**Fix.** A change that comes after a failure, or after one with no source time, but is dated before it, takes the time of its publishing. Its own time is not kept.

**Test.** `TestAValueThatReturnsWithItsOldTimeFollowsTheFailure` in `edge/ingest/opcua`.
