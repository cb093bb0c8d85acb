# office-14: `verify` says that an untouched export's rule may have been edited, and the export lists other farms' turbines

**Found by** an independent test of the API, access and webhooks.

- **Steps:** A fleet has two farms. A rule has `except farm 1 turbine 2`. Export an alert of farm 1 with the defaults, and verify it with the same program.
- **Expected:** No doubt about the rule, and nothing of farm 2's layout.
- **Got:** "either the text was edited, or the language has changed since". Neither is so, and this is the export that goes to an insurer. The status is 0. The manifest's `plan` lists all 10 of farm 2's turbines by number.
- **Repeats:** 2 of 2 each. `only farms 1 and 2` gives the note too, and an admin's `--full` export doesn't. Control: no `except`.
- **Cause:** `ownFarms` in internal/export/private.go cuts the catalogue, but not the plan's `Turbines`. `newCauseCheck` in causes.go compiles the text against the cut catalogue, and compares.

**Open.** No fix is in force.
