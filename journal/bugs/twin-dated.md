# twin-dated: a twin's backlog is dated in full, though no clock is wrong

**Found by** an independent test of the farm's limits, at b130184b.

**How it showed.** Fifteen turbines sent to two edges each. Ten came back from a minute's outage, half of those live first, to edges that crawled for a minute.
Dating took about half of the edges' time, and records were complete three minutes after the catch-up. With no twins that took 10 to 70 s. Every answer was right.

**Cause,** by reading alone. A backlog's first copies come from the two legs by turns, so arrivals can go back among neighbouring stamps. `Stamps.endMessage` takes any such overtaking in a late run for a clock's step.
`keepInOrder` prevents that only if the last entry logged is the one that it follows, which is not so beside live samples.

**What was tried.** A story with both legs in order found no evidence, so its look was short. One smaller run on real processes, with six turbines and no crawl, logged no look at all.
So the cause is not confirmed, and nothing was changed. The simulation has no gateway that sends live samples first beside a backlog in order.

**Open,** with no test.
