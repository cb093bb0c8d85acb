# crack-5: an import that is undone forgets a steady switch

**Found by** an independent test of the latest fixes.

**How it showed.** As [plug-3](plug-3.md), once the first sheet was imported again.

**Cause.** The old id came back with its old sample, so it inherited nothing. But both imports had made that sample unknown.

**Fix.** If the value was known under the other id, it is logged as reported just after the import, with a notice that ends the imports' doubts.

**Test.** `TestASteadyValueGoesToItsSensorsNewIDAndBack`.

**Cost.** A value that was unsure stays unknown.

**What failed.** The report alone. That counts only after 2 s, and the rule was then blind for 10 s more.

**Open.** Rules now go on, and coverage shows no blind time. But a gated fault 10 s after the second import still raises nothing, and why has not been traced. `known/cases/wire/undone_import_forgets_switch.py` shows it.
