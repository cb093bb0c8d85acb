# input-5: a backlog whose samples are over 3 s apart is never acknowledged

**Found by** an independent test of the clients and connectors.

**How it showed.** A write of 10,000 changes, 4 s apart, got no answer, and delayed other turbines' alerts by up to 5 s.

**Cause.** Each sample became an entry, and each entry copied all the signs of life so far.

**Fix.** A write makes at most 256 entries of a turbine's changes, and as many of its periodic samples. One with a long pause inside is no sign of life. A feed drops old signs as they come.

**Cost.** In a backlog with over 128 pauses, report-on-change values may stay unknown across parts in which the gateway was sending.

**Tests.** `TestASparseBacklogMakesFewEntries`.
