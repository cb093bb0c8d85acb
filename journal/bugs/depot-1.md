# depot-1: `retire` lets go of an edge that read turbines while the others were off

**Found by** an independent test of the operator's tools.

**How it showed.** Two edges lost power, and the third read a Modbus turbine into its spool for 40 s. It stopped, they returned, and it was retired without `--lose-data`. Those samples were gone, with an alert's cause.

**Cause.** The fix of [steward-7](steward-7.md) went by the outages that the others had noted. Edges that are off note none.

**Fix.** At a farm that reads any turbine itself, an edge that is down is not spared if the ledger has stood still since it last reported. `join --replace` asks the same question.

**Cost.** Such a farm needs `--lose-data` for an edge that never returns from a blackout, or that was down during one.

**Test.** `TestAnEdgeThatHasReadTurbinesAloneIsRetiredOnlyWithItsData`.
