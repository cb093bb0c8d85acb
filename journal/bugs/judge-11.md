# judge-11: A new rule that falls asleep can be shown as watching nothing

**Found by** an independent test of rules and trends.

**Steps** (`new_rule_sleeps_as_not_watching.py`). A plain limit has read a steady sensor for two minutes. Add `read oil temp | rolling mean 1 min | alert if above 80`.

**Expected:** "watching 3 of 3" after 25 s.

**Got:** "watching 0 of 3 ... waiting for a full window" after 90 s. In a longer run, one such rule still showed that after six minutes, and another went from 3 back to 0. Alerts were right, since waking refills the windows.

**Repeated:** 4 of 4, once the earlier rule was two minutes old. The control has no earlier rule.

**Cause.** `reader.maySleep` (internal/edge/flow/sleep.go) asks whether the channel has been even for the settling time, and not whether this task has run that long.
`task.watching` (status.go) then keeps its answer, and `rolling.leap` (internal/rule/stage/hollow.go) doesn't fill `live`.

**Open.** No fix has been tried.
