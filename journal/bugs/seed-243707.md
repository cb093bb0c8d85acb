# seed-243707: an alert comes 0.6 s late, with one disk full and another put back

**Found by** a sweep of the simulation. It also fails before that day's fixes.

**How it shows.** One edge's disk is full when another restarts from an old image. An alert of a second later is shown after 2.9 s, where 2.3 s is due. Every answer is right.

**Cause,** from the logs. The full disk and the new identity leave no quorum. The edge from the image is in reach for a second, learns that its ledger is old, and forgets its peers. The others then wait afresh for gateways to find their way.
That is [seed-71310343](seed-71310343.md), and the known issues list the two as one.

Seed 206310 showed two alerts 7 s late after a blackout, among twelve faults. It passed in two orders of a later build, and was not traced.

**Open.** The first seed is an expected failure.
