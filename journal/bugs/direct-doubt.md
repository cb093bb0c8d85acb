# direct-doubt: an OPC UA counter was listed as unknown for 43 ms around an edge's cut-off

**Found by** `TestACounterReachesHeadquartersWhileEachEdgeFails/cut-off`, once, in a run of CI on 301aec5b.

**How it showed.** A snapshot that was still collecting listed one turbine's counter as `source_silent`, open, for 43 ms: "a change may have been missed". Two edges had been reading it. The test's other checks passed, so no count was lost or doubled. Whether the gap closed later is not known.

**Cause.** Not found, and the run's logs were not kept. It looks like the short doubts of [direct-3](direct-3.md). Readers had just been changed to [wait for a busy writer](../late-readers.md), which is the first suspect.

**Tried.** That case then passed 48 times of 48, at a load of about 100 on 32 cores. So it has no expected failure. The test stays as it is, and **can fail CI again.**
