# K40: after edges return, an alert stays provisional for minutes, or active for good

**Found by** the audit, which saw a farm-wide alert provisional for three minutes, though every edge was back after 35 s. Seed 1868 of the fuzz with imports left one active.

**Cause,** in that seed. A task that starts while edges are away notes holes in its warm-up. Reviews mended the front's holes only from the start of its own time, so those stayed for as long as the key was restless.
That fits the audit's run, which was not repeated.

**Fix.** A review that starts no later than the front mends its warm-up too.

**The audit also saw** a storm's alerts raised provisionally after a blackout, 0.3 s after their true time, and withdrawn a second later. Promise 8 allows that, and to wait for every backlog would break promise 7.

**Test.** `TestInputThatWasAwayInATasksWarmUpIsNoLongerAwaited`.
