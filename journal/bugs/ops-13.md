# ops-13: after its clocks had been ahead, a farm missed alerts for as long as they were

**Found by** a later test of the operator's tools.

**It showed** when all three edges ran for 15 s with their clocks 10 minutes ahead. Three overheats were acknowledged and never judged. The same happened if the clocks were stepped back under running edges, to a silence, and to a rule that was added meanwhile.

**Cause.** Waivers, frontiers, the time in which the farm was deaf and a new rule's start were all dated in the future.

**Fix.** Three things:

- A task ignores a waiver that is ahead of its clock.
- A machine whose clock is stepped back by over 5 s starts afresh, which costs a restart's few seconds.
- When HQ's clock agrees with the farm's, and the ledger's time is over 30 s ahead of both, a command takes the ledger's dates out of the future. Until the link is up, silences and new rules still wait.

That command at first left a rule that was changed or removed meanwhile with its old meaning until the wrong time came. It now brings every start and end of a rule forward.

A rule whose earlier version had an alert that was itself dated in the future was still left as it was, since an alert must lie within its task's time. Such an alert is now taken from its task and ended, as one from a cut-off edge's old version is. A provisional one becomes `unjudged`. If the new version rings on the same misdated samples when their time comes, that is an alert of its own. This part is tested on the ledger's state alone, since the simulation has one clock.

**Not taken.** Turning the ledger back on the farm's own word. Edges that start in 1970 look the same, and would have had a day's silences withdrawn. A farm with no link has no other clock to ask, so that wait can't be mended.

**Test.** `TestAWaiverFromAClockThatWasAheadHidesNothing` in `internal/edge/flow`, `TestTheLedgerIsTurnedBackAfterItsClocksWereAhead`, `TestAnAlertThatIsDatedAheadHoldsNoChangeBack` and `TestAChangeThatWasDatedAheadTakesEffectWhenTheLedgerIsTurnedBack` in `internal/edge/state`, and `TestOnlyALargeStepBackStartsTheWorkAgain` in `internal/base/setback`.
