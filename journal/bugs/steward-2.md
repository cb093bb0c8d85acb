# steward-2: what follows a second header is stored under the first

**Found by** an independent test of the operator's tools. It came with the leaving out of odd lines, and 0.6.0 refuses such a file.

**How it showed.** Two exports were joined, and the second had other columns, another unit or another zone. Its header was one odd line, and its values went to the wrong sensors, unit or times.

**Cause.** Any line with no time was odd, and only an exact repeat of the header was known for one.

**Fix.** A line with no time refuses the file if it has a word where a value belongs, or if the header follows it, as it follows a title.

**Test.** `TestWhatMayBeginAnotherExportRefusesTheFile`.
