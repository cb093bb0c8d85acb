# upkeep-8: after `drop-ledger`, complete records turned partial with `seal_mismatch`

**Found by** an independent test of the operator's tools.

**It showed** in three to five of six alerts that were raised together on different turbines.

**Cause.** An earlier ledger's alerts have no slot, so all of them shared one run of the steps. That has only the first one's turbine.

**Fix.** Alerts with no slot share a run only if they have the same key.

**Test.** `TestStraysOfDifferentTurbinesShareNoRun` in `internal/edge/flow`. A story in the simulation passed without the fix, so it was not kept.
