# direct-2: a cut-off edge read a value that the others read too

**Found by** the test of a counter on a real OPC UA server. Cutting off each of three edges for 5 s left 193 values in the record twice, a millisecond or two apart.

**Cause.** An edge that is cut off can't tell that from being the last one alive, so it reads every turbine. Where a server stamps a value for each client, nothing showed that two samples were one.

**Fix.** Each sample names its edge's session, and `edge/series` leaves out one whose value another session has for that time. [Reading turbines](../reading-turbines.md#two-edges-samples-of-one-value) has the options.

**Test.** `TestACounterReachesHeadquartersWhileEachEdgeFails`, which allows no repeat now, and `edge/series/spare_test.go`.
