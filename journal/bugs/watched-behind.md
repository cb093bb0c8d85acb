# watched-behind: a farm that is behind counts a cut-off turbine as watched

It was a lead of [the check of 0.5.0](../release-0.5.0.md#an-independent-check-of-clients-requests).

**How it showed.** An outage in the simulation showed nothing, since reading costs no time there. On real processes, one edge with 24 turbines at 100 Hz was paused for 0.8 s of every 0.9 s.
The farm said that it was 9 to 30 s behind. A turbine that had stopped sending stayed among the 24 watched ones for 32 s.

**Cause.** A task's coverage is of the time that it has reached, and that counted as the present for 35 s, to allow for gateways that send seldom.

**Fix.** While the farm says that it is behind, a task that trails by 5 s watches nothing. In the same trial, the turbine was blind at the first look, after 2 s.
At headquarters, coverage is also `stale` while a farm's reports wait behind its alerts. That was found by reading.

**Test.** `TestARuleThatWaitsForAFarmsBacklogWatchesNothing` and `TestAFarmsCountsNeedALeaderWithAQuorumAndItsReports`.
