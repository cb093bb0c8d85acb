# judge-10: An alert on trends is confirmed, with no word of it, while some of its input is missing

**Found by** an independent test of rules and trends.

**Steps** (`trend_alert_confirmed_on_missing_input.py`). A gateway has been away for three of a window's seven periods. The rule alerts on the other four. Then the backlog comes.

**Expected:** `provisional`, or a `without`.

**Got:** `confirmed` with no `without`, and then `withdrawn`. Only the fixed sentence that every alert on trends has in `standing_reason` warns of it.

**Repeated:** 2 of 2. In the control the backlog comes first.

**Cause.** `ruleCase.find` (internal/edge/trending/findings.go) always sets `records.Confirmed`, and `ontrends` doesn't report which periods it lacked.

**Open.** No fix has been tried.
