# steward-3: a stray quote swallows lines, unsaid

**Found by** an independent test of the operator's tools.

**How it showed.** A quote was opened in line 301, and line 501 had a quoted cell. A third of the file was not stored, and one odd line or none was reported.

**Cause.** The reader looked for swallowed lines only in a row's last cell.

**Fix.** It looks in every cell, and refuses the file. That holds for recordings and sensor sheets too.
At first that refused a sound remark of two lines, as an independent test found. A cell before the last must now have swallowed a quote too: `TestSoundLinesOfOtherShapesAreAllStored`.

**Test.** `TestAStrayQuoteInAnyColumnRefusesTheFile`.
