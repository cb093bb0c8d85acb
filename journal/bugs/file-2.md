# file-2: `replay` misread dates with no marks, numbers of days, and a heading's zone

**It showed** as `2024070113` read as seconds, days 1, 2 and 5 read as three in a row, and times under `GMT-05:00` read as UTC.

**Cause.** Any plain number was seconds, and only the one column's cells were looked at.

**Fix.** Each is read. Short dates and times of day with no marks, a date over several columns, and a zone's short name are refused with the cause.
So is a repeated autumn hour whose order can't be told (file-4), which was answered with "sort the rows".

**Test.** `TestARecordingIsReadRightlyOrRefused`.
