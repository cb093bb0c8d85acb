# peers-11: a controller whose clock is unset misses faults

**Found by** an independent test against stand-in controllers.

**It showed** with a clock in 2012, and only report-on-change sensors. Three faults raised no alert.

**Cause.** The farm finds a slow clock only by periodic samples.

**Fix.** Where there are none, the edge proposes an offset from the server's publishing times, if those are over 10 minutes behind and date its readings. That alone did not help: the primary took the offset back, so `edge/dating` keeps it too.

**Test.** `TestAServersUnsetClockIsFoundByWhenItPublishes` in `edge/ingest/direct`.
