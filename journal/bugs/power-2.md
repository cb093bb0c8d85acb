# power-2: after a power cut, the settings of a machine that had just joined were gone

**Found by** an independent test of power cuts, on a file system that keeps a new name only once its folder is synced.

**It showed** as a machine that never started. It did not show on ext4.

**Cause.** Neither the files' folder nor that one's parent was synced.

**Fix.** That of [power-1](power-1.md).

**Test.** None in the project. The test that found it passes.
