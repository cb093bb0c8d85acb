# twin-dated: a twin's backlog is dated in full, though no clock is wrong

**Found by** an independent test of the farm's limits, at b130184b.

**How it showed.** Fifteen turbines sent to two edges each. Ten came back from a minute's outage, half of those live first, to edges that crawled for a minute.
Dating took about half of the edges' time, and records were complete three minutes after the catch-up. With no twins that took 10 to 70 s. Every answer was right.

**Causes,** from a run with nine turbines that logged each piece of evidence. Once there is any, every look at that backlog dates it in full.

1. A backlog's first copies come from the two legs by turns, so arrivals can go back among neighbouring stamps. `Stamps.endMessage` takes any such overtaking in a late run for a clock's step.
   `keepInOrder` went by the last entry logged, which beside live samples is of the other run.
2. Arrivals also go back by seconds where `keepInOrder` can't see it. Probably the earlier stamps were logged later, or on another edge.
3. Two entries have the same sample and the same arrival. Probably one offer was logged both whole and in part.

**Fix,** of the first alone. An entry arrives after all that its edge remembers, and that begin before its end: `TestATwinsArrivalsAreKeptInOrderBesideItsBacklog`.

**Left.** A second run with that fix still had the other two, on five turbines. It was stopped before it had settled, so no gain has been shown on real processes.
To pass over such evidence would hide a real step of a twin's clock, so that was not tried. `TestKnownATwinsOvertakenMessageHasNoBacklogDatedInFull` is expected to fail.

**Wrong guesses.** A story with both legs in order found no evidence. Nor does a pause of live samples while the backlog goes on.
