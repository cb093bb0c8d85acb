# keeper-3: four forms of file were imported as wrong trends

**Found by** an independent test of the operator's tools.

| The file | Was stored as | Now |
|---|---|---|
| Tabs, and only whole numbers with a point for thousands | 1 for `1.000` | Refused as ambiguous, as with semicolons. Only commas or spaces between cells suggest a decimal point |
| A row of units above the headings | kW for MW | Refused, if a cell there is another unit of that sensor's quantity |
| A column of units after each sensor's | The same | Those too, in each line |
| An unquoted `1,500` in a line whose last cell is empty | 1 | An odd line, if it is longer than most, and fills a last column that most leave empty |

**The first fix refused sound files,** as an independent test of it showed. It took a title in brackets for a row of units, which once stretched a replay's time, and a turbine's number and a value for one split number. It also refused a sheet with tabs, which has no `--decimal`. And it still missed a row with one unit that it didn't know.

**Cost.** A recording or SCADA file with tabs or bars, all of whose points have three digits after them and one to three before, needs `--decimal point`.

**Left.** Where the last column is usually filled, such a line looks like a sound one with a comma at its end, and the first fix refused those. `TestKnownAnUnquotedThousandsMarkBeforeAMissingLastValue` is an expected failure.

**Tests.** `TestAUnitCountsWhereverAFileGivesIt`, `TestWhatOnlyLooksLikeAUnitOrASplitNumberRefusesNothing` and `TestAThousandsMarkIsNotTakenForAnythingElse`.
