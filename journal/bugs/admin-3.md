# admin-3: a headquarters whose disk was full did not come back from a restart

**Found by** an independent test of the operator's tools.

**It showed** with 20 MB left of 2 GB. Before the restart, saved snapshots could be read and retention set. Afterwards neither could, with one machine or three.

**Cause.** A start replays the ledger's log, and a command with samples waited for a quarter of the reserve to be free, though its bytes were in the packs already. [K47](K47.md)'s test had no samples to replay. A start also writes the log anew, which can take twice the 16 MB that were set aside.

**Fix.** A command waits for room only if it makes a pack longer. The ballast grows with the log.

**Cost.** The ballast is as large as the log, and up to 16 MB more. Samples that a power cut took from a pack still wait for room.

**Tests.** `TestAMachineWithAFullDiskReplaysWhatItHadStored` and `TestTheBallastMakesRoomToWriteTheLogAnew`, in `internal/hq/archive`.
