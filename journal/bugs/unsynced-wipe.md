# unsynced-wipe: a power cut straight after `wipe` brought keys and data back

**Found by** an independent test of the operator's tools, which copied a mounted disk image as the command returned.

**Cause.** Nothing synced the deletions.

**Fix.** Each one's folder is synced, so they also reach the disk in their order.

**Test.** None of its own, since `wipe` uses the real disk. `strace` shows the calls.
