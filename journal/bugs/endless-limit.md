# endless-limit: the check of promise 9 could not fail on a farm with switches

**Found by** a look at the link's bytes in a small `long-backlog`, whose limit came to 34 GB where the farm had sent 14 MB.

**Cause.** A steady switch lacks no sample at any time, so its track covered all time. The limit allowed a restatement for each second of that.

**Fix.** Only the times that its snapshot asks for count. It has no test of its own, since the recorded exam has no switches. The scenarios on `site`'s wiring now meet a limit that can fail.
