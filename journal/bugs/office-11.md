# office-11: Rules apply and the API start a rule that would alert everywhere at once, with no question

**Found by** an independent test of the API, access and webhooks.

- **Steps:** All oil is at 60 °C. A file has `alert if above 9.5`. `rules add FILE` asks, since it would alert on every turbine now, and starts nothing. Then `rules apply FILE`.
- **Expected:** The same question.
- **Got:** Status 0, the rule in force, and an alert on every turbine.
- **Repeats:** 2 of 2. Control: a limit beyond the sensor's range is refused.
- **Cause:** `compile` in internal/web/rules/rules.go checks with no live values. Only `CheckRule` fetches those, and neither `rulesApply` nor `ApplyRules` uses it.
- **Elsewhere:** `apply --dry-run`, and `POST` or `PATCH /rules` from a program.

**Open.** No fix has been tried.
