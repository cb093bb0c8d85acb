# chore-9: `rules export` writes the rule of a running `doctor --test-alert`

**Found by** an independent test of the operator's tools.

- **Steps:** Export during the test, and apply the untouched folder after it.
- **Expected:** No change.
- **Got:** `apply` refuses it all. With `--yes`, it adds "TEST of farm 1" as an ordinary rule, whose active warning is not marked `test`.
- **Cause:** `rulesExport` (internal/cli/rulefiles.go) skips only removed rules.

**Open.** No fix has been tried.
