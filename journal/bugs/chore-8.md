# chore-8: A rename by `rules apply --prune` leaves the rule's webhook quiet, and nothing says so

**Found by** an independent test of the operator's tools.

- **Steps:** A webhook has `--rule`. Change that rule's name in its file, and apply with `--prune`. A critical alert comes.
- **Expected:** A message, or a warning. That a new name makes a new rule is in the manual.
- **Got:** Neither. `webhooks list` still says "rule 1", and `fleet` has no problem.
- **Cause:** `planChanges` (internal/web/rules/apply.go) removes a rule without looking at the webhooks that name its id.

**Open.** No fix has been tried.
