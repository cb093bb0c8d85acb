# plug-31: a frozen edge dates a failure at the start of its freeze

**Found by** an independent test of the clients and connectors.

**How it showed.** A failure that kept its value's time went to a frozen edge, and then to another. It was served 10 s early with no mark, and a true alert was withdrawn.

**Cause.** What an edge reads on waking is logged as if it had come when the stall began, so that it outranks nothing sent elsewhere. Such a failure counts from its arrival, so that guess became its time.

**Fix.** If its message or the signs of life beside it date the report, it arrives then. Otherwise the stall is logged beside it, and in carries. It keeps its place in the order, and counts from when it had surely come: the waking, or the next report. Until then the sensor is `order_unknown` (`series/unread.go`). The same goes for a return.

**Not chosen.** To store the waking as the time at which the source gave the report out. Logs already have such dates after an arrival, from heartbeats that are fast.

**Tests.** `TestAChangeOfQualityThatLayUnreadIsNotDatedAtTheStallsStart`, `TestAFailureThatLayUnreadGoesByTheHeartbeatBesideIt`, `TestACarryFromWithinAStallKeepsAFailureThatLayUnreadInItsPlace`.

**Cost.** A notice for each old report that is read on waking. Release 0.6.0 reads it, and dates the report as before.
