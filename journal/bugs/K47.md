# K47: a full disk could end the HQ process

**Found by** the authors, and seen twice by an independent test of storage.

**It showed** as a panic in the index's flush, on a completely full disk. Nothing was lost, since a restart replays the ledger.

**Cause.** Pebble ends the process if a write to its manifest fails.

**What failed.** The first fix only had a write that found no room wait for some. Any other error still ended the process, and so did a full disk while it started, stopped or copied an index.

**Fix.** Pebble never hears of such a failure. The manifest is kept in memory too, and after a failed write or fsync the file is written anew, as the ledger's log is. Health says meanwhile that the index can't be written. A machine that can't wait gives up: nothing more is added to the manifest and no file is deleted, so the folder is as a crash would leave it, and the flush or the start returns the error.

A later test of the operator's tools found that a machine with a completely full disk then could not start, and so could not be told to make room. It now sets 16 MB aside, and gives that up at such a start.

**Cost.** About 4 MB of memory, since a new manifest is now begun at that size, and those 16 MB of disk.

**Tests.** `TestAMachineWithAFullDiskMakesRoomToStart`, `TestTheIndexOutlastsFailuresOfItsManifest` and `TestAnIndexThatGivesUpItsManifestSaysSoAndLosesNothingDurable`, in `internal/hq/archive`.
