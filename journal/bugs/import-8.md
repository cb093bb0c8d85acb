# import-8: an import that changes nothing in a rule clears its latched alerts

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** Two versions were the same only if their encoded conditions were, with words for people and other farms' turbines.

**Fix.** A rule's episodes go on if its text is the same, or its arithmetic and this farm's turbines are. [A task keeps one binding](../imports.md), and hands its episodes on when that changes.

**Tests.** `TestAnImportThatChangesOnlyWordsOrOtherFarmsKeepsTasksAndLatchedAlerts`.
