# at-most-every: `at most every` misses recordings

**Found by** an independent check of clients' records, and independent tests of an engineer's work and of the pages, on 0.6.0.

| How it shows | Script |
|---|---|
| A fault that is still there when the time is over is not recorded | `recording_misses_its_turn.py` |
| Nor is one in a backlog, if a later one has been | `recording_misses_a_backlog.py` |
| Once the budget is raised, nothing is recorded until midnight, and nothing is counted | `raised_budget_records_nothing.py` |
| Searching recordings by rule finds none | `recordings_by_rule.py` |
| A try or trial ignores `at most every`, and counts recordings as alerts. "Why didn't it fire?" shows `warn if` | None |

**Open.** No fix has been tried. `record if` has to have one meaning, live, on late input and in a try.
