# restore-3: a backup after a disk image ruined the good one in its folder

**Found by** an independent test of the operator's tools.

**It showed** when a lone HQ was put back from an image, worked on, and was backed up into the usual folder. The restored HQ listed a complete snapshot with no readable sample.

**Cause.** The two histories had the same incarnation, and filled the same places of the same packs. Every checksum was good, so the backup kept the old bytes under the new index.

**Fix.** Before it touches a pack, a backup checks that each record there is the piece which the new index has at that place. It also refuses an archive whose packs are less full than the backup's. Either way the earlier backup stays as it was. That reads each pack twice, and takes 12 bytes of memory for each piece.

**Not taken.** Comparing only each pack's last record needs no memory, but passes the same pieces in another order. Numbering each start of a machine misses an image that is resumed with its memory.

**Test.** `TestABackupIsNotMixedWithWhatFollowsADiskImage`, in `internal/hq/archive`.
