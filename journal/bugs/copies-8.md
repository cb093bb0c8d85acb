# copies-8: `join --replace` cost HQ its quorum

**Found by** an independent test of the operator's tools.

**It showed** with one of three machines down. Replacing a second, working one succeeded, and HQ answered 503 from then on.

**Cause.** Joining revoked the old machine's certificate with no guard. Its seat then had to be given up by a majority that no longer existed.

**Fix.** Replacing takes the guard of [copies-6](copies-6.md), within the edit that revokes. A machine whose certificate that edit's register has revoked doesn't count, so two replacements at once can't both pass. Nothing waives the quorum.

**Test.** `TestNoMachineLeavesAtTheCostOfTheQuorum` in `internal/hq`, and `TestAWorkingMachineIsNotReplacedWhileAnotherIsDown` in `internal/cli/install`.
