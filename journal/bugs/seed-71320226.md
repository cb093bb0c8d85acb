# seed-71320226: samples in doubt withdrew a confirmed alert

**Found by** a sweep of the simulation.

**How it showed.** A fast clock was put right just after an alert. The taker dated the next samples 5 s back, where they began the episode earlier. The confirmed alert was withdrawn at once, and stood again when they had moved.

**Cause.** Only alerts that a run had found waited for a doubt of their times.

**Fix.** So does the withdrawal of a confirmed one (`edge/flow/undated.go`). A provisional one still goes at once.

**The check** was wrong too. In that seed the second run's first sample lies 2 ms before the alert's, which promise 8 allows for. But the feeds were checked before the samples had been given the farm's times.

**Test.** `TestSamplesInDoubtWithdrawNoConfirmedAlert`.
