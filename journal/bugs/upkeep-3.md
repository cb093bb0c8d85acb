# upkeep-3: `fleet retire` at HQ lost the only copy of the trends

**Found by** an independent test of the operator's tools.

**It showed** when HQ moved to a new machine. The old one was retired once `fleet` showed no problem, and 74% of the rows were gone.

**Cause.** Trends lie outside the archive, and only the archive was asked. Nothing recorded which machine had them all.

**Fix.** The archive has that record (`hq/trendcopies.go`). A machine enters it once it has pulled all from one that is in it. It leaves it when it misses an import, or can't store. Retiring, replacing, health, reads and backups all go by it.

**Test.** `TestNoMachineLeavesWhileAnotherCopiesItsTrends` in `internal/hq`.

**Cost.** One write to the archive for each farm of an import.
