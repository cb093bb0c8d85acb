# judge-4: After a rename or import, late samples from before it raise no alert on trends

**Found by** an independent test of rules and trends.

**Steps** (`rename_ends_rejudging_of_trends.py rename`, and `import`). A gateway is away for twenty minutes, ten of them with a fault. Rename the rule, or add a sensor that no rule reads. Then the gateway sends its backlog.

**Expected:** the alert, or that span in `unjudged`.

**Got:** no alert, ever, and nothing in coverage. The rows are right, and `rules try` finds the alert in them.

**Repeated:** 2 of 2 each. The control changes nothing, and alerts (3 of 3).

**Cause.** `Maker.cases` (internal/edge/trending/rules.go) takes only a line's latest watch, with `line.Since()`. `ruleCase.find` (findings.go) judges nothing before that. Each edit and import makes a new watch.

**Elsewhere.** By the code, a false alert from before the new watch can't be withdrawn either. Periods that no leader had judged by then are skipped too.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
