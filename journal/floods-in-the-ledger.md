# Floods in the ledger

**Problem.** Every edge applies every alert of a storm, in order, so a lone alert waits behind it ([K61](bugs/K61.md)). The storm's 3.4 MB also fill the log, so every edge then stopped for a snapshot, at the same entry.

`BenchmarkFlood` has 54,000 alerts in ten entries. These are milliseconds for which later entries wait, on two cores of a shared host:

| | Before | After | By |
|---|--:|--:|---|
| A snapshot | 281 to 328 | 10 | The large parts are copied, and encoded beside later entries |
| Raising them | 279 to 305 | 224 to 248 | Sensors that one message trips share the work on their cut |
| Headquarters' acknowledgements | 61 to 73 | 45 to 65 | They no longer go to the feed |

The encoding still takes 0.3 to 0.4 s of one core. So a farm's full log waits 5 s for the burst to pass, and its edges take turns. That lets the log grow by up to 8 MB more.
Doing the same at headquarters failed a test, since its index becomes durable at a snapshot. It takes them at once.

**Left.** Raising costs 4 µs an alert: a quarter in decoding, a sixth in the feed, and most of the rest in allocating and indexing one record for each alert.
Only one record for a rule's whole storm would end that, and every reader of the ledger's alerts would change with it. That was not built, and `flood` was not run again.
