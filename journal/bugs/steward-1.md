# steward-1: a preview of daily values fills headquarters' memory

**Found by** an independent test of the operator's tools. No release had the page's import.

**How it showed.** A file of 20 MB, with one value a day, raised the peak by 2.8 GB before it was refused. With 2 GB, the machine died.

**Cause.** The check for repeats took room for a whole day of a sensor at its first value.

**Fix.** It keeps a sorted list for each sensor and fortnight. That file now takes 113 MB. A dense file takes about ten bytes a value, where it took four.
To refuse the step sooner would have left sparse files as they were.

**Test.** `TestMemoryGoesByTheValuesHoweverFarApartTheyLie`.
