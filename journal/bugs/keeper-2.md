# keeper-2: Windows-1252 was read only at a cell's ends

**Found by** an independent test of the operator's tools.

**How it showed.** Excel's default CSV was refused for a heading such as `oil temp [°C]`, and the message blamed the unit.

**Cause.** A shortcut for cells that need no trimming also skipped the decoding.

**Fix.** Every cell is decoded first.

**Test.** `TestAHeadingInWindows1252IsRead`.
