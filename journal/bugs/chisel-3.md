# chisel-3: an import that changed `on change` counted 31 s twice in a trend row

**Found by** an independent test of the fixes for [lever-5](lever-5.md) and [socket-11](socket-11.md).

**How it showed.** A row had 521 for 490, and a mean of 55.66 for 53.06.

**Cause.** Those fixes each shared out the time between two ids of one sort. A periodic id still counted all its samples beside one that reports on change.

**Fix.** It leaves out the time in which its turbine had that one instead (`trending/ids.go`).

**Test.** `TestAPeriodicIDCedesItsTimeToOneThatReportsOnChange` in `internal/edge/trending`.
