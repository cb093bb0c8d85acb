# steward-7: `retire` lets go of an edge that alone has read a turbine

**Found by** an independent test of the operator's tools.

**How it showed.** A controller served one connection, whose edge was cut off and read on. That edge was retired without `--lose-data`, and 300 answers were gone.

**Cause.** A lone edge that is down was spared because all that was acknowledged has two disks. What an edge reads itself has no gateway to send it again.

**Fix.** It is refused if the ledger lists a time since in which the others had no connection to some turbine. The refusal names the turbine.

**Cost.** A farm with a turbine that is switched off needs `--lose-data` to retire a dead edge. It can't tell that from this.

**Test.** `TestAnEdgeThatMayAloneHaveReadATurbineIsNotSpared`.
