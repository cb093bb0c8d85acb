# direct-doubt: an OPC UA counter was listed as unknown for 43 ms around an edge's cut-off

**Found by** `TestACounterReachesHeadquartersWhileEachEdgeFails/cut-off`, once, in a run of CI on 301aec5b.

**How it showed.** A snapshot that was still collecting listed one turbine's counter as `source_silent`, open, for 43 ms: "a change may have been missed". Its door was known, and no count was lost or doubled.

**Cause.** The run's logs were not kept, so this is by reading, and by a test that gives the same gap. It began at a time of an edge's clock, so it was a doubt and no loss.
An edge that is no longer placed hangs up, and logs a doubt, once its successor has vouched. But a status said that as soon as any value was vouched for, and before that was written.
A successor that is behind the farm waits with a value whose last change it has yet to read, which is the counter and not the door. The doubt then stood until its next message.
The test takes its snapshot at the very moment at which the extra connections have gone. A writer that [goes on though it is busy](../late-readers.md) is behind more often.

**Fix.** A status says while some values of its share are not yet vouched for on two disks, and the other edge stays until then. An edge of 0.6.0 neither says nor heeds that.

**Tests.** `TestAnEdgeThatIsReplacedStaysUntilTheFarmHasEveryValueFromItsSuccessor` looks at the logs every 20 ms, and had the counter alone in doubt for 20 ms. The test on real processes now keeps its logs and data if it fails.

**What did not find it.** Seeds from 931,000,000 draw busy edges, a server that stalls, backlogs in parts and cut-offs. About 75 showed no doubt without the fix: they look only after the last fault.
Nor did 32 runs of the real test, five at a time on two cores. Six of those failed when their server was starved for over 3 s, and their records rightly said so.
The first guess was the loss that a connection notes at its end, but that waits for other connections.
