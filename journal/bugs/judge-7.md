# judge-7: A false alert on trends stays confirmed if a correction closes its gate or its import is removed

**Found by** an independent test of rules and trends.

**Steps** (`trend_alert_is_never_withdrawn.py gate`, and `remove`). A wrong file is imported, and a rule with `only while` alerts on it. Import the right file, in which the condition never held. Or take the wrong one away with `--remove`.

**Expected:** the alert is withdrawn.

**Got:** it stays `confirmed`, active and checked. `rules try` says 0 alerts.

**Repeated:** 2 of 2 each. The control's second file gives a normal value, and withdraws it.

**Cause.** `isDisproved` in `ruleCase.find` (internal/edge/trending/findings.go) takes any unknown value for lost rows. A closed gate and a removed import give that too.

**Elsewhere.** By the code, such an alert is in no episode for 24 hours. So it doesn't end when the value is normal, and a true fault raises a second one beside it. Late samples that close a gate or show a counter's reset do the same.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
