# second-title: another turbine's export, joined on with no header, was taken for the first's

**Found by** an independent test of the fixes to imports.

**How it showed.** A file began `Turbine: WTG01`, and later had `Turbine: WTG02` and more lines. With `--turbine 1`, all were stored as turbine 1's. The second title was only listed as an odd line.

**Cause.** A line was taken for the start of another export only if the header followed it, or it had a word in a sensor's column.

**Fix.** So is any line with no time or values, in a file that has titles and no column of turbines. A first fix went by the title's first word, which missed other names, and refused a sound row that began with `WTG`. If values follow, the file is refused, and the message names that line. A title that is only a `#` comment is still passed over, since one turbine's files differ there in their dates.

**Test.** `TestAnotherExportsTitleRefusesTheFileThoughItsHeaderIsGone`. It fails without the fix.
