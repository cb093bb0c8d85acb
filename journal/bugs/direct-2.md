# direct-2: a cut-off edge reads a value that the others read too

**Found by** the test of a counter on a real OPC UA server.

**Cause.** An edge that is cut off can't tell that from being the last one alive, so it reads every turbine. Where a server stamps a value for each client, nothing shows that two samples are one.

**State.** Open.

**Test.** `TestACounterReachesHeadquartersWhileEachEdgeFails` with `-no-repeats`, an expected failure. It needs the servers that `.ci/run tools` installs.
