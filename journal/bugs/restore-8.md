# restore-8: `backup` on the first HQ machine ignored the others' copies

**Found by** an independent test of the operator's tools.

**It showed** with one bad byte on that machine: "no good copy is within reach", and the restored snapshot could not be read.

**Cause.** `backup` took the other machines from the settings, where the first one lists only itself.

**Fix.** It recalls them as the service does.

**Test.** `TestBackupAsksTheMachinesThatJoinedLater`, in `cmd/windsnap`.
