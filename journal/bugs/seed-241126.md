# seed-241126: a record stays `seal_mismatch`, though headquarters has every sample

**Found by** a sweep of the simulation, with budgets of zero. It had passed a few commits before, in another order of events.

**Cause.** An edge returned and took a rule's task back, after the farm had dropped the window's start. Headquarters had those samples already.
Steps that are run again for a seal mark it `rebuilt` if they lack lost samples. But the task had outputs for the whole window, so the seal was made of those, with no such mark.

**Fix.** A run remembers the end of the last span that the farm has lost for good. For a window whose causes begin before that, the steps are run again (`flow/sums.go`).

**Cost.** That run, for alerts near a loss.

**Tests.** `TestASealOfOutputsThatWentWithoutLostSamplesIsRebuilt`, and the seed.
