# slow-hq-failover: pictures took 8 s when one of headquarters' machines failed

**Found by** `site-failure --twin --seed 77121` at full size, on commit d11657e6. The host withheld 3% of the cores.

**How it showed.** At two faults of 6 s, a cut-off and a kill, 20 or more pictures that ended within 0.7 s took 7.9 to 8.8 s. All were right. The run's logs were not kept.

**A wrong guess** was that a new leader judges the storm's 6,030 open records before lone ones. `BenchmarkNewLeader` takes under a second, and [a patch for it](../../experiments/judge-haste) gained nothing.

**Left.** The cause is not known. A machine that is cut off now lets its farms go 3.4 s sooner, which can't explain the kill. No other full-size run has shown it, so it has no test.
