# office-17: a one-farm account could not read its own turbines' offsets

**Found by** an independent test of the API, access and webhooks.

**How it showed.** Its own edge answered 409. That edge's metrics lacked their figures of ingest, and a check of a rule used no live values.

**Cause.** The limited backend lacked three interfaces that routes ask for at run time.

**Fix.** It has them, with live values of its own farms only.

**Test.** `TestALimitedAccountSeesAllOfItsOwnFarmsEdge`.
