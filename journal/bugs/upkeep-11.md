# upkeep-11: one damaged byte left a hole in the trends of every later backup

**Found by** an independent test of the operator's tools.

**It showed** in a restore that lacked 6 of 8,640 rows, which all three machines had.

**Cause.** A part was named by its digest from before it was read, and the read left out damaged rows. Once mended, it had that name again.

**Fix.** A part is named by what was read. A backup that meets new damage fails, and is tried again.

**Test.** `TestTrendsThatWereDamagedOnceSpoilNoLaterBackup` in `internal/hq/backup`.
