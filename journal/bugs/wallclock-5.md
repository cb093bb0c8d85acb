# wallclock-5: edges that start with their clocks behind lose a field gateway's alerts

**Found by** an independent test of the fixes for [wrong clocks](wallclock-1.md). It is older than those.

**How it shows.** After a power cut, all edges come up an hour behind, and are put right 15 s later. A line protocol gateway's backlog, and those 15 s, are acknowledged. Their alerts are never raised, and the true span is `farm_down`.

**Cause,** guessed. With no majority to show an edge slow, the gateway's right clock is proved fast, and its samples move to before the rule began. An edge's log has later times than its clock as it starts, which could tell it.

**Open.** No fix has been tried.
