# lever-10: a farm that had just been upgraded could give no rule back after a restore

**Found by** an independent test of the operator's tools.

**Cause.** Release 0.4.0 drops the seal that proves its rules to HQ, and the upgraded farm already had the latest version.

**Fix.** Its hello says so. HQ sends that version again, and the ledger takes its seal. A new version would have gone to every farm, at each one's upgrade.

**Test.** `TestAnUpgradedFarmGetsTheSealThatItHadDropped` in `internal/hq`.
