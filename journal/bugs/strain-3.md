# strain-3: after a dozen edits of its rules, a farm stops alerting

**Found by** an independent test under stress. 220 limits on 90 turbines were changed twelve times, 9 s apart. Unrelated alerts waited for minutes, and an edge grew from 220 to 1,908 MiB.

**Cause.** Each edit ends 19,800 tasks, which stay for a day, and begins as many. Routing, pins and each second's waivers worked through the ended ones, and a turbine that lagged had each of them listed in the ledger. Taking readers off a channel cost their square, and so did the queue for turns. Each new task fetched the same past.

**Fix.** Routing and pins skip the tasks that have judged all their time (`State.Unsummed`), and those share any waiver. Readers leave a channel together, a turn passes in one step, and an edit's tasks share their first fetch. On cores that other work had filled, the slowest alert then took 1.8 s, from 59, the farm recovered between edits, and an edge grew to 770 MiB.

**Tests.** `TestTasksThatEndedLongAgoShareALaggingTurbinesWaiver`.

**Still open.** Applying an edit and placing its tasks still walk every ended task once, under the ledger's lock, and each keeps some memory for a day. Edits don't coalesce, and admission doesn't count ended tasks. The rest of a fix is to make an ended task only when late input names it.
