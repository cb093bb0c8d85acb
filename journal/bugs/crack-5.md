# crack-5: an import that is undone forgets a steady switch

**Found by** an independent test of the latest fixes.

**How it showed.** As [plug-3](plug-3.md), once the first sheet was imported again.

**Cause.** The old id came back with its old sample, so it inherited nothing. But both imports had made that sample unknown.

**Fix.** If the value was known under the other id, it is logged as reported just after the import.

**Test.** `TestASteadyValueGoesToItsSensorsNewIDAndBack`.

**Cost.** A value that had not changed meanwhile is unknown for 2 s, as after any such report. One that was unsure stays unknown.
