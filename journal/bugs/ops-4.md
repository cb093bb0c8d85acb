# ops-4: a restore that was made again on another machine left an empty HQ

**Found by** a later test of the operator's tools.

**It showed** when a restore on one machine was given up for one on another. The first founded an empty group, and the third joined that.

**Cause.** The restore noted "found a group" beside the credentials, where it outlived the archive.

**Fix.** The note is in the archive's folder, and goes once the group is founded.

**Test.** `TestOnlyTheLastRestoreCounts`, in `internal/cli/install`.
