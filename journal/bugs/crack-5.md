# crack-5: an import that is undone forgets a steady switch

**Found by** an independent test of the latest fixes.

**How it showed.** As [plug-3](plug-3.md), once the first sheet was imported again.

**Cause.** The old id came back with its old sample, so it inherited nothing. But both imports had made that sample unknown.

**Fix.** If the value was known under the other id, it is logged as reported just after the import, with a notice that ends the imports' doubts.

**Test.** `TestASteadyValueGoesToItsSensorsNewIDAndBack`.

**Cost.** A value that was unsure stays unknown.

**What failed.** The report alone. That counts only after 2 s, and the rule was then blind for 10 s more.

## Its second cause

The script went on failing. An alert was 2 s from clearing at the import, and stayed active into the next fault.

**Cause.** The new task reads the same history, but under the new id, which had none. So its gate was closed until the import. A `for` and a rolling window began afresh too, which lost their alerts.

**Fix.** A source stage reads the time before an import from the sensors' earlier ids (`series/past.go`), for tasks and snapshots alike, and the log keeps those for them.
An entry that a taker logged under the old id alone, just before it heard of the import, is logged again (`source/stragglers.go`).

**Test.** `TestANewIDChangesNoAlert` and `TestANewIDHasItsSensorsPastAndItsStragglers`.

**Cost.** A window that crosses such an import is read under both ids. With another unit or `on change`, the sensor counts as a new one, and has no past.

**Wrong guesses.** That the new task has no input before the import: it has, of every other sensor.
That a gap of 33 ms after the import was a straggler's: it was the time to the first sample under the new id, which now gets the last ones before it too.

**Not chosen.** Handing the wait for clearing to the new task through the ledger, which leaves holds and windows broken. Having stages read both ids, which every record, export and seal would have to follow.

**What the fix broke.** At first it matched the sensors' names anew at every read, under a lane's lock. After an import that replaced 57 sets, the audit's farm stalled. That is now done once for each routing.

**Also found by** independent tests of the core and of what people are shown, as a lost `for`.
