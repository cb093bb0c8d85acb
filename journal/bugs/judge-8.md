# judge-8: A power curve on trends never alerts on a turbine with two anemometers

**Found by** an independent test of rules and trends.

**Steps** (`trend_rule_is_blind.py curve`). `wind speed` has a count of 2. A turbine gives a third of its curve. Add `read power | rolling mean 2 hours | compare with power curve in % | warn if below -20`.

**Expected:** an alert, as the rule gives with a short window.

**Got:** none, with the same false reason as judge-3.

**Repeated:** 2 of 2. The control has one anemometer, and alerts.

**Cause.** `input.pair` (internal/rule/ontrends/steps.go) pairs the winds with the power as second sensors. It does not average them, and drops a turbine whose two lists differ in length.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
