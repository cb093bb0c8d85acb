# crack-5: an import that is undone forgets a steady switch

**Found by** an independent test of the latest fixes.

**How it showed.** As [plug-3](plug-3.md), once the first sheet was imported again.

**Cause.** The old id came back with its old sample, so it inherited nothing. But both imports had made that sample unknown.

**Fix.** If the value was known under the other id, it is logged as reported just after the import, with a notice that ends the imports' doubts.

**Test.** `TestASteadyValueGoesToItsSensorsNewIDAndBack`.

**Cost.** A value that was unsure stays unknown.

**What failed.** The report alone. That counts only after 2 s, and the rule was then blind for 10 s more.

**Open.** The switch now holds, and a fault 5 s after the second import rings. `known/cases/wire/undone_import_forgets_switch.py` still fails, for another reason.
There an earlier alert is 2 s from clearing at that import. It ends only 10 s after the next fault, which so gets no alert of its own. A move to a third component does the same.
Probably the new task begins the wait for clearing afresh. That has not been traced, or tried.
