# ledger-3: an edge that restarted on a slow disk never came back into a view that needed it

**Found by** an independent test of the core.

**How it showed.** A farm's only edge synced in 2.5 s, and restarted. Its alerts had no snapshot 140 s later, and headquarters said that its machines seemed down.

**Cause.** With too few fit edges the view stayed as it was, and so had the earlier process.

**Fix.** If a live edge has restarted and too few are fit, bad disks of live edges are passed over. A wrong clock is not.

**Test.** `TestAnEdgeThatRestartsOnABadDiskIsTakenBackOnlyIfItIsNeeded` in `internal/edge/state`. The script that found it passes.

**What failed.** A story in the simulation passed without the fix. Why was not traced.
