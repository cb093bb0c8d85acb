# slow-hq-failover: pictures took 8 s when one of headquarters' machines failed

**Found by** `site-failure --twin --seed 77121` at full size, on commit d11657e6. The host withheld 3% of the cores.

**How it showed.** At two faults of 6 s, a cut-off and a kill, 20 or more pictures that ended within 0.7 s took 7.9 to 8.8 s. All were right. The run's logs were not kept.

**A wrong guess** was that a new leader judges the storm's 6,030 open records before lone ones. `BenchmarkNewLeader` takes under a second, and [a patch for it](../../experiments/judge-haste) gained nothing.

That guess was then tried on real processes, with 54 turbines, a storm of 3,618 and no twins. Each of the three machines was killed in turn, two as they led. The new leader's work kept lone pictures waiting for 0.3 s at most, and the slowest of 170 took 0.90 s. The host withheld 9%.

The run's own commit was tried too, with twins and 54 turbines. Six cores could not carry that, so it showed nothing.

**Left.** The cause is not known. A machine that is cut off now lets its farms go 3.4 s sooner, which can't explain the kill. No other full-size run has shown it, so it has no expected failure.

**Test.** `TestPicturesOfTwinsDoNotWaitForAMachineOfHeadquarters` has the run's kinds of fault, with twins and a storm. Its pictures took under 0.5 s in five orders, in which the farm's machine was also the leader five times of ten. It doesn't show the bug.
