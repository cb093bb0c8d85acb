# seed-92001189: an alert is late after starved edges lose their quorum

**Found by** the [sweep of 0.6.0](../sweep-of-0.6.0.md). It fails in 5 orders of 43, and in 1 of 43 on cbaa4004. Every answer is right.

**How it shows.** Four edges are starved from 35 to 66 s. One has a full disk from 58.6 s, so that it can't write its ledger. Another is paused until 62.9 s, and is without power from 66.4 to 72.6 s.
A batch gateway's alert of 52.1 s is due by 69.5 s, and is shown between 72.0 and 73.2 s. No edge leads until the fourth is back.

**What is known.** Another turbine's alert is shown in time, at 69.3 s. The late one is raised before the fourth edge's return in some orders, and after it in others.

**Cause,** in one order. Its sample had been with its lane's primary since 53.4 s. But that lacked 40.1 to 43.2 s, from just after the fourth edge froze, and a frontier passes a hole only 2.5 s after an edge has last come or gone.
The starved primary had lengthened its patience, and gave the fourth edge up at 67.9 s, 1.5 s after its power failed. The alert was raised at 70.5 s.

**Open.** A hole that lies far behind later samples need not wait for gateways to find their way. That was not built, since it changes when every rule goes on without input. The seed is its test.

At 712dcdad it passed in orders 2 to 12, with nothing mended for it.
