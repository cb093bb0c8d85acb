# judge-3: A rule on trends that goes by a station is accepted and never alerts

**Found by** an independent test of rules and trends.

**Steps** (`trend_rule_is_blind.py gate`, and `second`). With a day of trends for two turbines and a met mast, add one of:

    read power | only while mast wind speed above 6 | rolling mean 2 hours | warn if below 800
    read wind speed | minus mast wind speed | rolling mean 2 hours | warn if below -3

**Expected:** an alert on turbine 1, or a refusal.

**Got:** the rule is taken, and read back with "All of a farm's turbines go by its mast wind speed". It never alerts. Coverage gives a false reason: "its trends don't yet have enough values".
For the second, `rules try --last 30d` says "It watches none of that farm's turbines".

**Repeated:** 2 of 2 each. The control makes that sensor each turbine's own, and alerts.

**Cause.** `input.read` (internal/rule/ontrends/input.go) ignores `plan.Sensors.OfFarm`, and looks for the kind on each watched turbine. The live steps use `Catalog.HolderOf`.

**Elsewhere.** `rules try --last 30d` and `replay --trends` of any rule with a station use the same code. So does `ontrends.Values`.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
