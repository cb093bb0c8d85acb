# import-6: an import silently changes what running rules mean

**Found by** an independent test of rules and the catalogue, on real processes. 95 °C became 95 °F, and `read gearbox temps` lost sensors.

**Cause.** An import checked each rule's text again, and never compared the result with the rule as it was. Words didn't match former names.

**Fix.** An import is refused, and names the rule, if a bare limit would change its unit, or the rule's words would lose a sensor that keeps its id. It says which sensors a rule gains, and which go. Words match former names. An undo is held to the same test.

**Cost.** Such a rule must be reworded before the import.

**Tests.** `TestAnImportChangesNoRulesMeaningUnsaid`. It takes the place of the script that adds `gearbox temp`, which takes the refusal for a failed set-up.
