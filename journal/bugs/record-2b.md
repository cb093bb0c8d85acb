# record-2b: rules on trends lost a turbine's past when its model changed

**Found by** a record of clients' requests on 0.5.0. A row was split by model, or a turbine's model put right. Rules then saw none of its rows, and missed a climb of 5 degrees a day.

**Cause.** A sensor's earlier ids were only those that no model used. Another model still used this one.

**Fix.** They go by what each turbine has (`Catalog.Replaces`). A download gives each value once: under the old id it leaves out the sensors that go on under the new.

**Test.** `TestTrendsFollowASensorWhoseOldIDIsStillAnotherModels`.
