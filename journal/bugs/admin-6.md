# admin-6: retention freed nothing on a headquarters that was full

**Found by** an independent test of the operator's tools, whose old samples were saved by a build with a shifted clock.

**It showed** with one held piece in each pack. Retention deleted the alerts, no byte came back, and headquarters stayed down.

**Cause.** A sparse pack was emptied only above half the reserve, which is the very level at which headquarters stops by itself.

**Fix.** Emptying needs only twice the pack's live bytes, and 4 MB. The pack with the fewest goes first.

**Test.** `TestDeletingGivesSpaceBackOnAFullDisk`, in `internal/hq/archive`.
