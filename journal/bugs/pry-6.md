# pry-6: an import that is undone exhausts the edges' memory

**Found by** an independent test of the latest fixes.

**How it showed.** A sensor got a new id, and then its old one back. At the next snapshot, each edge grew to 26 GB, and the farm stopped.

**Cause.** The fix of [crack-5](crack-5.md) followed a sensor's earlier ids through all time, and these were each other's forerunners. No release had this.

**Fix.** Each step looks only at the time before its import.

**Test.** `TestANewIDChangesNoAlert`, the case "and back".

**Why it was missed.** The script of crack-5 undoes an import, but asks only for alerts, and ended before the edges did.
