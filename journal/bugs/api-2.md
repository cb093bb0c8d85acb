# api-2: two read requests stop a machine's live feed

**Found by** an independent test of what leaves the system. A status and an extremes request of an hour's snapshot held 60 alerts off an edge's feed for 22 s.

**Cause.** A batch of over 16 events waited for a turn among the costly requests, and a turn has no limit.

**Fix.** Feeds, a search's first slice and acknowledgements have turns of their own, on a quarter of the cores, with one more for each that holds none.

**Cost.** Requests can take three quarters of the cores, where they took half.

**Test.** `TestAlertsWaitForNoCostlyRequest` holds every costly turn.
