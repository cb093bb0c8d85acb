# upkeep-8: After `drop-ledger`, complete records turn partial with a false `seal_mismatch`

**Found by** an independent test of the operator's tools.

**Steps.** With the link down, six turbines raise alerts on a rolling mean, and those are sealed. Begin the ledger again, with no disk lost.

**Expected.** Six complete records, as when the alerts are far apart.
**Got.** Three to five end partial with `seal_mismatch`, and lack their step. Most had been complete one revision before. It was the same after 7 minutes. The new seal's sum is all zeros.
This is not the limit in journal/bugs/record-5.md or tools-5.md: the right seals had reached HQ.

**Repeated** 4 of 4, and also when the edges start together. **Control:** the edges are only restarted.

**Cause.** `takeStray` (internal/edge/state/notice.go) gives each such alert the empty `Slot`. So `sharesWith` (internal/edge/flow/resum.go) puts different turbines' alerts in one run. `keyLayout` (internal/rule/stage/layout.go) builds that for the first key's partition only. The others get the sum of no outputs.

**Elsewhere.** Other strays, as from a cut-off edge whose rule was changed meanwhile.

**Open.** No fix is in force.
