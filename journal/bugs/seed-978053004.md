# seed-978053004: a silence across an import names input that it never lacked

**Found by** a sweep of new seeds: 978053004 and 978053013.

**How it showed.** An import fell in a gateway's outage. The alert of that silence had `without` for the time before the import, and said that input did not come, also after the backlog had.

**Cause.** A task leaves its holes to its heirs as bare spans. For a rule that only tests `silent`, a source's own hole is no lack, but an heir can't tell whose it was.

**Fix.** Such a task lists only the holes that are the farm's own (`knownHoles`).

**A first try** left them out only when the task ended. The second seed has a blackout, after which the task had been handed its holes with no reasons.

**Its reach.** A task that takes over after a failure still doesn't know the reasons of the holes that it is handed. It names none of those in its own silences, and now leaves none to its heirs.

**Test.** `TestASilenceThatAnImportFallsInNamesNoMissingInput`, and both seeds.
