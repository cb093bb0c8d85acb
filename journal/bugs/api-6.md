# api-6: a download hangs for ever if its machine freezes

**Found by** an independent test of what leaves the system.

**Cause.** The client checked the machine's pulse only until the headers had come.

**Fix.** It also does so whenever a read has waited 2 s, and fails that read if the machine is silent.

**Test.** `TestADownloadEndsIfItsMachineFreezes`.
