# pilot-8: the grid report misses a phase that another snapshot has

An independent trial of a pilot site on real processes found it. A nearer alert on L1 alone hid a saved dip of L2.

**Cause.** Each turbine had one source for all of its voltages.

**Fix.** Each kind is read from all snapshots that have it, as in [screen-5](screen-5.md). A phase that none has is not known.

**Test.** `TestAGridReportReadsEveryPhaseAndNothingElse`.
