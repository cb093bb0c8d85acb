# manual-5: an empty HQ shows a farm's earlier alerts under a new rule

**Found by** an independent test of the manual's claims.

**It shows** when HQ has lost its archive, has no backup, and is given rules before a farm connects. An oil alert that the farm still had is listed under a new rule about power.

**Cause.** An alert names its rule by id and version alone. An empty HQ takes itself for a new one, and numbers from 1 again. It renumbers once the farm connects, but keeps its own first versions, and finds those before it asks the farm.

**Fix.** On the link, an alert carries a sum of its rule's name, text and sensors. If HQ's version has another, HQ asks the farm for the rule, as for [tools-10](tools-10.md). Until the answer, the alert has no rule's name.

The snapshot page still asked for its catalogue by the rule's numbers. It now asks by the alert.

**Not taken.** A new HQ could take its ids from the clock, as a restored one does, which would give every new fleet nine-digit ids. A digest of the whole rule would differ wherever an earlier release had dropped a field.

A farm on 0.3.0 sends no sum. If this archive has never heard what it runs, or it ran a lost configuration, HQ asks it for each such alert's rule.

**Limit.** A search by the rule's number finds the alerts of both rules.

**Tests.** `TestAnOldFarmsAlertIsNotShownUnderANewRuleWithItsNumbers`, `TestAnEmptyHeadquartersShowsNoAlertUnderANewRuleWithItsNumbers` and `TestAnAlertHasItsOwnCatalogueThoughAnotherRuleHasItsNumbers`, in `internal/hq`.
