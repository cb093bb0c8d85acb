# engineer-1: an import rewrote what a case said had been watched

An independent test of a reliability engineer's work with 0.6.0 found it. After a lower rate was declared, a dead sensor's time became `watching`.

**Cause.** Every period's samples were counted against the present rate and count.

**Fix.** Each version of a rule is judged by its own catalogue. Ten minutes within which an import changed the rule's sensors are `not known`.

**Test.** `TestAnImportChangesNothingThatACaseSaysOfThePast`.

A farm reports only when it took a rule's latest version. So after any new version, the one before counts from when headquarters took it, as the page says.
