# manual-5: an empty HQ shows a farm's earlier alerts under a new rule (open)

**Found by** an independent test of the manual's claims.

**It shows** when HQ has lost its archive, has no backup, and is given rules before a farm connects. An oil alert that the farm still had is listed under a new rule about power.

**Cause.** An alert names its rule by id and version alone. An empty HQ takes itself for a new one, and numbers from 1 again. It renumbers once the farm connects, but keeps its own first versions, and finds those before it asks the farm.

**No fix has been tried.** An alert could carry a digest of its rule, which changes the link's records. Or a new HQ could take its ids from the clock, as a restored one does, which would give every new fleet nine-digit ids.
The [manual](../../docs/storage.md#back-up-and-restore) says to let every farm connect before any change, and then the alert has its own rule.

**Test.** `known/cases/old_alert_under_new_rule.py`, which is expected to fail.
