# import-4: late input is judged by the new layout

**Found by** an independent test of rules and the catalogue, on real processes. A backlog came after an import that added, moved or removed a turbine.

**Cause.** Reviews ran with the task's newest catalogue.

**Fix.** [A task keeps one binding](../imports.md).

**Cost.** A task that an import ends stays for 24 hours, idle unless input comes late.

**Tests.** `TestLateInputIsJudgedByTheLayoutOfItsTime`, `TestWhateverIsImportedTheAlertsEndAsInACalmRunOfEachVersion`, `TestImportsChangeNoAlertOrRecord`.
