# seed-92001189: an alert is late after starved edges lose their quorum

**Found by** the [sweep of 0.6.0](../sweep-of-0.6.0.md). It fails in 5 orders of 43, and in 1 of 43 on cbaa4004. Every answer is right.

**How it shows.** Four edges are starved from 35 to 66 s. One has a full disk from 58.6 s, so that it can't write its ledger. Another is paused until 62.9 s, and is without power from 66.4 to 72.6 s.
A batch gateway's alert of 52.1 s is due by 69.5 s, and is shown between 72.0 and 73.2 s. No edge leads until the fourth is back.

**What is known.** Another turbine's alert is shown in time, at 69.3 s. The late one is raised before the fourth edge's return in some orders, and after it in others.
What it waits for was not traced. Its gateway is on the edge with the full disk.

**Open.** No fix was tried. The seed is its test.
