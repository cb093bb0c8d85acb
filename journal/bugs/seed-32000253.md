# seed-32000253: alerts name input as missing, on a clock that is just 2 s slow

**Found by** the seeds that once failed, on `10b25acf`.

**How it showed.** A clock stepped back 2 s in an outage. Confirmed alerts of that backlog kept 4 s in `without`, though all had come.

**Cause.** A watch went on doubting times that a look had settled, for the six minutes that the run lasted.

**Fix.** That of `e2d69452`: a look overrules the watch. With the hunks of it that fit `10b25acf`, the trace is the same up to 179 s, where the doubt now ends.

**Test.** The seed, and that commit's.

**Left.** In that order, three alerts of the shuffled backlog are also 1.4 s late, on disks that take 0.2 s to sync. That was not traced.
