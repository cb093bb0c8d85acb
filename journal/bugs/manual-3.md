# manual-3: after a rolling upgrade from 0.1.0, HQ's machines had the same pieces under different keys

**Found by** an independent test of the manual's claims.

**It showed** when an index was damaged and two disks were then replaced, one at a time: 13 of 14 saved snapshots could no longer be downloaded. With no fault, the first backup after the upgrade refused its own folder.

**Cause.** A piece's key ends in a hash of its gaps, which each machine encodes again as it applies the command. Since 0.2.0 a gap has a turn, which is encoded even when it is zero. So 0.1.0 gives every piece with a gap another key. Reads, backups and the emptying of packs all wanted the very key.

**Fix.**

- Gaps with no turn are hashed as 0.1.0 did, so its commands give its keys.
- Until HQ is upgraded, a 0.1.0 farm's pieces with samples have their turns only in their summaries. Otherwise 0.1.0 would skip a resent piece that the others store, and every later offset would differ.
- Data under another key is taken only if it gives the index's hash, in the way of some release.
- Offsets can differ too, since 0.2.0 had no such care. A copy by place is therefore compared with the index, in a repair, a scrub, a backup and a restore. What is lacking is asked for by the key's stem, wherever the other machine has it. Dead space that nobody has is filled.
- A machine that takes a copy of an index checks its recent packs, and those of another length, and says that it lacks samples until it has.

**Not enough.** One hash for all. 0.1.0 and 0.2.0 differ from each other, and their heartbeats can't be told apart.
The first fix ignored the hash of a piece with gaps. That passed other data of the same span and size, missed pieces that differ by their edition, and did nothing for offsets.

A pack also ceased to be a suspect as its check began, so that a machine could for a moment say that it had everything. Repeating the tests showed that.

**Left.** Machines whose offsets differ are not made alike again. That costs room and, when a backup changes its source, a new folder.

**Tests.** `TestAPieceHasTheKeyThatItsWritersReleaseGaveIt`, `TestMachinesWhoseHashesDifferStandInForEachOther`, `TestMachinesWhoseOffsetsDifferStandInForEachOther`, `TestOtherDataInAPiecesPlaceIsNeverPassedOn` and `TestAPieceIsKnownUnderEveryReleasesKey`, in `internal/hq/archive`, and `TestMachinesOfTwoReleasesFillTheirPacksAlike`, which runs the real releases.
