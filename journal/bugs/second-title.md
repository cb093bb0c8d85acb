# second-title: another turbine's export, joined on with no header, was taken for the first's

**Found by** an independent test of the fixes to imports.

**How it showed.** A file began `Turbine: WTG01`, and later had `Turbine: WTG02` and more lines. With `--turbine 1`, all were stored as turbine 1's. The second title was only listed as an odd line.

**Cause.** A line was taken for the start of another export only if the header followed it, or it had a word in a sensor's column.

**Fix.** So is a line with no time that starts with the same word as one of the file's titles. If values follow, the file is refused, and the message names that line. A title that is only a `#` comment is still passed over, since one turbine's files differ there in their dates.

**Test.** `TestAnotherExportsTitleRefusesTheFileThoughItsHeaderIsGone`. It fails without the fix.
