# seed-71321321: another alert's piece revised a complete record

**Found by** a sweep of the simulation.

**Cause.** A record's switch began with a change that had come 31 s late, so its mark reaches back that far. A later alert needed an earlier time, whose change had come 60 s late. The two marks joined, and the longer one passed for a new doubt.

**Fix.** Only marks within the record's own span can revise it (`snapshot/assemble/remarked.go`).

**Test.** `TestAMarkFromBeforeItsSpanRevisesNoRecord`.
