# crawling-all-clear: an edge that crawls reports no problem while it is seconds behind

**Found by** the audit, `-seed 9100016 -story crawl`. An edge had 4% of a core. Its feed sent three batches with no `problem` while it lacked an alert that its farm had had for 4 to 6 s. That breaks promise 12.

**Cause.** An edge proved that it had every change once after each freeze or break in being led, and then took that to hold. One that crawls has no such break: it hears its leader all the time, in messages that grow older. Only the farm's dropping it ended that, and it heard of that late too.

**Fix.** It asks the ledger twice a second, as headquarters' machines do, and vouches for 2 s from the last question that was answered. The count of breaks is gone.

**Not chosen.** Counting a slow beat as a break. A slow network or a slow disk puts an edge behind just as well.

**Test.** `presence/testdata/lagging_edge.txt`.
