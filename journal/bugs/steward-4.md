# steward-4: a line that is cut inside a number is stored

**Found by** an independent test of the operator's tools.

**How it showed.** A logger's line ended at `15` of `1500`, two cells early. The power was stored as 15 kW.

**Cause.** Short lines passed, since some writers leave off empty cells at the end.

**Fix.** If hardly any of the first rows is short, a short line's last value is left out and listed. A cut in a line's very last cell can't be seen.

**Test.** `TestTheLastNumberOfALineThatIsCutShortIsLeftOut`.
