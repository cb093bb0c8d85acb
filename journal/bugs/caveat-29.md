# caveat-29: After 21,000 alerts on a turbine, its earlier backlog raises none

**Found by** an independent test of the manual's stated limits.

Narrower than the row: another turbine's backlog is judged. Health says so, but coverage doesn't. Cause: `pruneAlerts` (internal/edge/state/prune.go) moves the start of the whole task, for all its sensors.

**Fix.** A farm remembers a stated number of finished alerts, and input from before those could raise them again. So it stays unjudged, and the rule's coverage now lists that span, as promise 8 asks.

**Test.** `TestInputFromBeforeForgottenAlertsIsInTheRulesCoverage`. The script that first showed it passes.
