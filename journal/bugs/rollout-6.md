# rollout-6: a farm went back after the upgrade was done, and nothing said so

An independent test of the operator's tools found it.

**Cause.** Headquarters looked for failures only while an upgrade ran.

**Fix.** It goes on looking. A failure then marks the upgrade as stopped, which Fleet and `upgrade status --wait` tell of.

**Test.** `TestAFarmThatGoesBackAfterTheLastStageStopsTheUpgrade`.

**Cost.** The leader reads each farm's report every 2 s. The launcher still holds a mistyped settings file against a program that is not final.
