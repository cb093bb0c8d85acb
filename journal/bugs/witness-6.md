# witness-6: a farm that has stopped judging shows as alerting

**Found by** an independent test on real processes. One disk of two edges filled. Nothing was acknowledged, gateways that wait got no alert, and HQ said `alerting: yes`.

**Cause.** `diagnose` counted the view's live edges. A ledger with too few disks can't commit that one has gone.

**Fix.** An edge's health says whether its ledger can write, and the farm's diagnosis goes by that too.

**Tests.** `TestAFarmWhoseQuorumHasAFullDiskDoesNotShowAsAlerting`.

**Cost.** One more field in a farm's health, which earlier releases ignore.
