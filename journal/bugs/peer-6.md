# peer-6: `replay` misread four kinds of recording

**Found by** an independent test of the clients and connectors.

**It showed** as wrong alerts with status 0. Times headed `Zeit [ms]` in the third column lost to a row number. A direction in radians wrapped at 360. An export's own `quality` column was left out as text, so a bad sample rang. A logger that slowed from 1 s to 10 s hid 290 s above a limit.

**Cause.** Each was a guess from the first rows or columns, which nothing checked later.

**Fix.** A column of row numbers is refused as the clock if a later one may have the times. A direction in radians is refused, as in a catalogue. A bad or uncertain sample has no value. A column is refused at its eleventh gap in a row.

**Test.** Four cases of `TestARecordingIsReadRightlyOrRefused`.
