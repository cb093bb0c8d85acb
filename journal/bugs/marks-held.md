# marks-held: a gateway's held value ignores an import that names its mark

**Found by** an [independent test](../independent-0.6.0-reading.md) of marks for no value.

**How it showed.** A report-on-change sensor sits at 7777, and rings. An admin names 7777 under `no value`. It was still restated as a good 7777, so a `for` that was under way could ring too. And a value stayed bad after an import had dropped its mark.

**Cause.** A sample is flagged as it is taken, and a restatement copied that quality.

**Fix.** Where edges read the sensor, the import makes the writer compare again, and it writes the value anew.
For gateways, the ledger keeps the marks that each import replaced, and each restatement goes by those of its own time (`series/marks.go`). The log says whether a change is bad only for being a mark. A record shows the first restatement with the new quality.

| Not chosen | |
|---|---|
| Have the import log a sample | Nobody sent it, and an edge that fails just then would leave it out |
| Flag only on reading | A mark that keeps its value's time would no longer count as a failure, from when it came |
| Go by the former catalogues | Only those that rules still judge by are kept |

**Tests.** `TestASteadyValueGoesByAnImportThatNamesOrDropsItsMark` and `TestAHeldValueGoesByAnImportThatNamesOrDropsItsMark`.
