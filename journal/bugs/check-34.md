# check-34: `replay` misread two recordings

**Found by** an independent test of the fix of [conn-11](conn-11.md).

| Recording | Cause | Now |
|---|---|---|
| Times headed `Time/ms`, `TimeMs` or `minute of day` | The heading was split only at spaces and `_`, and only its last word could be a unit | It is split at every mark and capital, and a unit may come before "of" or "since". An unknown one after a slash is refused |
| A set with one sensor logged each second, and one every 10 s | A set has one rate, its fastest member's, so the slow one's values went stale | Refused, with the column's name |

The first fix also split at digits, and so took the interval in `timestamp_100ms` for a unit. It refused `Time/Zeit` too. An independent test of the fix found both (again-1), and they are mended.

A later look at the kind found that a unit anywhere else in a heading was passed over: `time_ms_local` and `MSTime` were read as seconds, and `seconds in day` as days.
Now any word that names another unit than the one taken has the file refused, unless brackets or the size of a Unix time settle it. A unit after a number, as in `timestamp 10 min`, may be an interval, and is refused too.

Giving the set its slowest rate was not taken: the fast sensor's last value would then outlast a pause, and meet a `for` that it had not.

Whole-day spreadsheet dates under a plain heading (K43) were already refused, and `TestASpreadsheetsDatesAreNeverTakenForSeconds` holds that.

**Test.** `TestARecordingIsReadRightlyOrRefused`. The script that found it passes.
