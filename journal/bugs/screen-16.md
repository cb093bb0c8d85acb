# screen-16: one row with no extremes hides a longer step's peak

An independent test of the pages in a browser found it. Highest was blank where 99 °C was stored.

**Cause.** One unknown extreme made that of the whole step unknown.

**Fix.** A step has the furthest values that are known, as it has where rows are missing. They are unknown only if no row has any.

**Test.** `TestAStepKeepsTheExtremesThatItHas`.

Each day's summary from 0.4.0 is made again, once, since it may hide a peak. Until then, that day is read from its rows.
