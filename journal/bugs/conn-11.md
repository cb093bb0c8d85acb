# conn-11: `replay` misreads five ordinary recordings, and says nothing

An independent test of the connectors found them. Each gave the wrong number of alerts, with status 0, because the reader guessed.

| Recording | The guess | Now |
|---|---|---|
| Ten-minute averages, with a column that starts after the first batch | 10 Hz, so each value went stale | It has the rows' rate. If its first samples prove too far apart for that, the file is refused |
| A set with `(°C)` and `(degC)` | Two units, so the second column left the set | Units are compared by meaning. A set with two real units is refused, if a rule reads it |
| `yaw error (deg)` | Another unit, so the range and with it the sign were dropped | The same comparison |
| `time (msec)` | Seconds | More spellings are known, and an unknown unit is refused |
| `24-01-15` | The year is last | Refused. With other marks, it is refused where the date jumps a year that it would not if the year were first |

Refusing every unknown word under the time's heading went too far: a logger writes `local` there.

**Cost.** A file with dates such as `15-01-24` now needs `--dates day-first`. One with `24/01/15` that stays within a day still shows the wrong date, with the right alerts.

**Test.** `TestARecordingIsReadRightlyOrRefused`.
