# core-5: `for` on a report-on-change sensor is looked at only on whole seconds

**Found by** an independent test of the core. A pulse of 1.7 s missed `for 1s`.

**Cause.** A hold was tested at samples and restatements, and the change that ended it didn't ask whether it had run out.

**Fix.** The value is restated to the tests once more, at the instant when a `for` runs out (`rule/stage/expiry.go`). It must be at most 1.5 s old, so a gateway that has stopped rings nothing much later.

| Option | Why not, or why |
|---|---|
| Raise at the change that ends the fault | No other alert would move. But the record's value at the alert's time would not be the alert's |
| Raise a nanosecond before that change | A review that starts there takes that instant for judged |
| Raise when the `for` runs out, with a flag in the plan | Stored rules would go on missing alerts until they were saved again |
| The same, from a time in the ledger | **Chosen.** Time up to 5 s after a farm's upgrade is judged as it was, so no review moves an alert of 0.2.0 |

**Cost.** Such alerts are dated up to a second earlier. The ledger's state has one more field.

**Tests.** `TestAForOnAValueThatReportsOnChangeRunsOutBetweenRestatements`, and random rules against the reference and the oracle, which were changed with it.
