# upgrade-7: the last HQ machine to be upgraded was ready before the others knew its release

**Found by** the test of real releases, which failed once on a busy computer.

**It showed** as "Upgrade or retire hq3, and try again", just after hq3 had said that it was ready on the new release.

**Cause.** A machine was ready once it had caught up, and wrote its release a moment later, or 5 s later if that write failed.

**Fix.** Until the archive is upgraded, a machine is ready only after that write.

**Test.** `TestAnUpgradedMachineIsReadyOnlyOnceTheOthersKnow`, in `internal/hq`, starts 0.2.0's stored archives on slow disks in virtual time. It failed 20 of 20 runs without the fix.
