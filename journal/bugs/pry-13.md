# pry-13: undoing an import leaves a hole of an instant in each switch

**Found by** an independent test of the latest fixes, and by stories that drew imports among failures.

**How it showed.** Each record across the undoing was partial, for one nanosecond.

**Cause.** The id's value lapses at the import, and resumes just after it.

**Fix.** That instant is read from the forerunner too.

**Test.** `TestANewIDChangesNoAlert`, the case of a window's end.

**What failed.** Moving only the end of that time. Two ids were then read from each other for one instant, without end.
