# recheck-3: after a restore in mid-upgrade, a farm's record was checked by another farm's plan

**Found by** an independent test of the fix of [check-22](check-22.md), which caused it.

**It showed** as a record that stayed partial, with `seal_mismatch` and nothing missing. The restore had lost a version with a stand-in, and the upgraded farm gave it back first.

**Cause.** Headquarters kept one copy of a lost version for all farms. I had seen that, and wrote it down as a cost instead of mending it.

**Fix.** Where releases calculate a rule differently, each farm gives back its own plan.

**Cost.** Such a record of a farm that is not yet upgraded has no streams until that upgrade, since an earlier release can't be asked.

**Test.** `TestEachFarmGivesBackItsOwnPlanOfALostVersion`, in `internal/hq`.
