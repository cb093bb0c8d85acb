# regrown-set: a restore grew a set that had since shrunk again

**Found by** an independent test of the latest fixes. A set went from 2 sensors to 4 and back after the backup. After the restore it had 4, so its records were partial.

**Cause.** The fix of [spanner-5](spanner-5.md) went by the farm's kinds, and could not see which were in use. A smaller set has another id.

**Fix.** A farm says which it uses, under HQ's seal. The grown id still gets its members, for the records of that time. The models and rules then move to the farm's id (`Catalog.Reshrink`).
They stay if a rule could not follow, or if a farm that had missed the second import, or runs 0.4.0, connects first. That is a lost change of the catalogue like any other, and importing the sheet again mends it.

**Test.** `TestGoingBackGrowsNoSetThatHadShrunkAgain` in `internal/hq`.
What is left is open, and `TestKnownAStaleFarmGrowsNoSetThatHadShrunkAgain` is expected to fail.
