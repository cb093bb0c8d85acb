# keeper-3: four forms of file were imported as wrong trends

**Found by** an independent test of the operator's tools.

| The file | Was stored as | Now |
|---|---|---|
| Tabs, and only whole numbers with a point for thousands | 1 for `1.000` | Refused as ambiguous, as with semicolons. Only commas or spaces between cells suggest a decimal point |
| A row of units above the headings | kW for MW | Those units are checked |
| A column of units after each sensor's | The same | Those too, in each line |
| An unquoted `1,500` in a line whose last cell is empty | 1 | An odd line, if it is longer than most |

**Cost.** A file with tabs or bars, all of whose points have three digits after them and one to three before, needs `--decimal point`.

**Tests.** `TestAUnitCountsWhereverAFileGivesIt` and `TestAThousandsMarkIsNotTakenForAnythingElse`.
