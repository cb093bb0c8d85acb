# judge-7: a false alert on trends stays confirmed

**Found by** an independent test of rules and trends. A corrected or removed import left the alert of the wrong one active.

**Cause.** Any unknown value was taken for lost rows. A closed gate and a removed import give one too.

**Fix.** Where an alert has no value, the rule is calculated again with stand-ins for absent rows. If it still has none, the rows that are there disprove it. Otherwise it is taken as given, within its episode, so it ends as usual. Asking only whether any row is absent would have let one gap in a month's window keep a false alert.

**Test.** `TestOnlyAbsentRowsLeaveAnAlertStandingWithNoValue`.

**Cost.** A second calculation, while such an alert stands.
