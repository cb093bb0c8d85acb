# power-2: after a power cut, the settings of a machine that had just joined were gone

**Found by** an independent test of power cuts, on a file system that keeps a new name only once its folder is synced.

**It showed** as a machine that never started. It did not show on ext4.

**Cause.** Neither the files' folder nor that one's parent was synced.

**Fix.** That of [power-1](power-1.md).

**Test.** `TestAllThatInitAndJoinWriteSurvivesAPowerCut` runs both under `strace`, and wants a sync after each file's last write, and of each folder after its last new name. It fails with the sync of the file, of its folder or of the parents left out. It is skipped where `strace` does not run. The test that found the bug passes.
