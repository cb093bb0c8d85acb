# strain-3: after a dozen edits of its rules, a farm stops alerting

**Found by** an independent test under stress. 220 limits on 90 turbines were changed twelve times, 9 s apart. Unrelated alerts waited for minutes, and an edge grew from 220 to 1,908 MiB.

**Cause.** Each edit ends 19,800 tasks, which stay for a day, and begins as many. Routing, pins and each second's waivers worked through the ended ones, and a turbine that lagged had each of them listed in the ledger. Taking readers off a channel cost their square, and so did the queue for turns. Each new task fetched the same past.

**Fix.** Routing and pins skip the tasks that have judged all their time (`State.Unsummed`), and those share any waiver. Readers leave a channel together, a turn passes in one step, and an edit's tasks share their first fetch. On cores that other work had filled, the slowest alert then took 1.8 s, from 59, the farm recovered between edits, and an edge grew to 770 MiB.

That left every edit walking all the ended tasks under the ledger's lock, and each of them in memory for a day. So the ledger now folds those that have judged all their time and found nothing: it keeps only their turbines' numbers.
Late input, a notice or a turned-back clock unfolds the ones that it bears on. And an edit waits while the farm is taking up a large one, so that quick edits become one.
On eight quiet cores, none of 262 alerts was then late. The slowest took 0.7 s, and an edge grew from 182 to 351 MiB.

Making no task in the edges alone was passed over: the ledger's own walks and snapshots would still have grown with each edit.

**Cost.** After an edit that begins over 2,000 tasks, the next takes effect a few seconds later, and 15 s at most. A backlog that spans many edits brings their tasks back until it is judged. Each version of a rule is still kept for a day.

**Tests.** `TestTasksThatEndedLongAgoShareALaggingTurbinesWaiver`, those of `internal/edge/state/fold_test.go`, and `TestEditsThatComeWhileTheFarmIsBusyWithTheLastBecomeOne`.
