# K47: a full disk could end the HQ process

**Found by** the authors, and seen twice by an independent test of storage.

**It showed** as a panic in the index's flush, on a completely full disk. Nothing was lost, since a restart replays the ledger.

**Cause.** Pebble ends the process if a write to its manifest fails.

**Fix.** A write to it that finds no room now waits and tries again, and health says that the index can't be written. The process still ends on any other error there, which is right after a failed fsync, and if the disk is that full as it starts, stops or copies an index.

**Test.** `TestTheIndexOutlastsAFullDiskAtItsManifest`, in `internal/hq/archive`.
