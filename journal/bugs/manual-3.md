# manual-3: after a rolling upgrade from 0.1.0, HQ's machines had the same pieces under different keys

**Found by** an independent test of the manual's claims.

**It showed** when an index was damaged and two disks were then replaced, one at a time: 13 of 14 saved snapshots could no longer be downloaded. With no fault, the first backup after the upgrade refused its own folder.

**Cause.** A piece's key ends in a hash of its gaps, which each machine encodes again as it applies the command. Since 0.2.0 a gap has a turn, which is encoded even when it is zero. So 0.1.0 gives every piece with a gap another key. Reads, backups and the emptying of packs all wanted the very key.

**Fix.**

- Gaps with no turn are hashed as 0.1.0 did, so its commands give its keys.
- Until HQ is upgraded, a 0.1.0 farm's pieces with samples have their turns only in their summaries. Otherwise 0.1.0 would skip a resent piece that the others store, and every later offset would differ.
- Keys that differ already do no harm: a piece with gaps is known by its place and the rest of its key.

**Not enough.** One hash for all. 0.1.0 and 0.2.0 differ from each other, and their heartbeats can't be told apart.

**Tests.** `TestAPieceHasTheKeyThatItsWritersReleaseGaveIt` and `TestMachinesWhoseHashesDifferStandInForEachOther`, in `internal/hq/archive`, and `TestMachinesOfTwoReleasesFillTheirPacksAlike`, which runs the real releases.
