# link-5: triggering streams missed their deadline, though they fitted

**Found by** an independent test between farm and headquarters.

**It showed** in two ways. With an alert every 2 s at 160 kbit/s, 20 first records of 25 lacked some of their cause. In a storm of noisy doubles at 1 Mbps, 4 of 12 had none.

**Cause.** The ends of related streams had a class that the link serves before any cause that is queued as bulk. And a storm's causes were guessed at 2 bytes a sample, where they took 6.5.

**Fix.** Once causes have waited for 2 s, related streams lose that class. Ten seconds of one group of each kind go first, and a storm's causes are hurried by twice their measured size. On a link that is behind, whole pictures come later.

**Not taken.** Sending all causes in the higher class is simpler, but its repairs would take room that causes need.

**Tests.** `TestTheEndsOfRelatedStreamsStarveNoCause` and `TestDearCausesOfAStormCrossByItsDeadline`.
