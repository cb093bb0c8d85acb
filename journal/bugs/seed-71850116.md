# seed-71850116: a complete record gives an unchecked value as recomputed

**Found by** a sweep of the simulation. It is a race, which showed in one of three orders of goroutines. On `42d2542b` it showed in none of five, though the files named here are the same there.

**It showed** in the record of an alert that was withdrawn when its sample moved. `recomputed_value` was the alert's own 60.02, and the record's samples give 10.02.

**Cause.** Headquarters checked the value early, while the 61 ms from 1 ns before the alert's time had yet to come. `lacksCauses` (`snapshot/assemble/value.go`) saw that hole, and skipped the check.
`Sheet.Fills` did not count it, since no sample was due in that 1 ns. So `hq/judge/derive.go` took the result for whole, and never derived it again.
With no other value stored, `Picture.Recomputed` gives the alert's own. By the code, the same race could hide a `value_mismatch` of an alert that stands.

**Fix.** `Scope.IsWhole` takes a result for whole only if its value was checked, so headquarters derives it again when the hole is filled. That goes for standing alerts as for withdrawn ones.

**Tests.** `TestACheckThatWasSkippedHasNotPassed`, and the seed.
