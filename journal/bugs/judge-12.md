# judge-12: A change, difference or spread on trends can alert when it is only at its limit

**Found by** an independent test of rules and trends.

**Steps** (`trend_rule_at_its_limit.py`). The oil goes from 62.3 to 64.3. Three rules test its change, a difference and a spread for `above 2`.

**Expected:** no alert. **Got:** three, with the value 2.0000038.

**Repeated:** 2 of 2. The control has 62.5 and 64.5.

**Cause.** `isBeyond` (internal/rule/ontrends/detect.go) allows only for the limit's own rounding. It has nothing like `Task.snap`. Nor has the count in `Job.take`.

**Open.** No fix has been tried.
