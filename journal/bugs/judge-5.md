# judge-5: a report-on-change value is not tested as its gate opens

**Found by** an independent test of rules and trends. A pilot found it too (pilot-4). A short `only within` missed a breaker that was on, and a trip just after the dip.

**Cause.** The tests saw such a value only at its changes, at whole seconds, and where a `for` ran out.

**Fix.** One mechanism restates it at each instant at which a verdict could change: a gate's opening, and the end of any timer (`rule/stage/expiry.go`). That leaves the value's age as it is, or else whether a gap is a break would depend on when the task began. Time up to 5 s after a farm's upgrade is judged as it was, so no review moves an older alert. A slow periodic sensor is still tested at its samples, as nothing vouches for it in between.

**Test.** `TestAValueThatReportsOnChangeIsTestedAsItsGateOpensAndAsItClears`, and random rules against the reference and the oracle, which were changed with it.

**Cost.** Such alerts begin and end up to a second earlier. The ledger's state has one more field, and tasks start again once at the upgrade.
