# lever-1: a farm that was put back from disk images disagreed with HQ on its alerts

**Found by** an independent test of the operator's tools. An alert that had been cleared by hand was active again at the farm alone, and hid its sensor's next fault. Another stayed active at HQ, and a third lost its acknowledgement there.

**Cause.** An image takes back each alert's count of changes. HQ ignored the farm's word until that had caught up, and then took it whole.

**Fix.** HQ answers a word that is behind its own with its count and what people had done (`records.Ahead`). The ledger takes those only if it truly is behind, so a message that was merely overtaken changes nothing. If the farm has counted past HQ, what it lacks is sent as if it had just been done at HQ.

**Rejected.** Raising every count once HQ has noticed the image. Alerts cross before the health that shows it.

**Test.** `TestAFarmThatIsPutBackRegainsWhatPeopleDidToItsAlerts` in the simulation.
