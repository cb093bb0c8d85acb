# witness-7: windsnap's own snapshots by hand used up people's 20

**Found by** an independent test of the core.

**How it showed.** With 24 late streams' snapshots waiting for the link, a person's first request got 429.

**Cause.** The limit counted every request.

**Fix.** It counts those of people.

**Test.** `TestWindsnapsOwnRequestsLeavePeopleTheirs`.
