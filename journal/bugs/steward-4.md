# steward-4: a line that is cut inside a number is stored

**Found by** an independent test of the operator's tools.

**How it showed.** A logger's line ended at `15` of `1500`, two cells early. The power was stored as 15 kW.

**Cause.** Short lines passed, since some writers leave off empty cells at the end.

**What failed.** To leave out a short line's last value if hardly any of the first rows is short. An independent test of that found sound files that lost values, or were refused, once their last sensor was out of order for a while. It is undone.

**Fix.** A short line's last number is left out and listed if it is narrower than others of its column, unless the file has shown that its writer leaves cells off: by two short lines among its first, or within 100 lines of each other (`csvfile/cuts.go`). So no sound file is refused.

**Cost.** A sound file can lose, and list, the narrow last number of a lone short line, or of the first of a run. That looks the same as a cut.

**Tests.** `TestTheLastNumberOfALineThatIsCutShortIsLeftOut` and `TestAFileWhoseLastSensorFailsIsNotRefused`.
