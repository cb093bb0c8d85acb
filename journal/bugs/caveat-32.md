# caveat-32: Replacing a dead edge lists all its time away as unjudged, though the others judged it

**Found by** an independent test of the manual's stated limits.

All three alerts of that time were raised.

**Cause.** An edge that was cut off, and heard gateways of its own, looks the same to the others as a dead one. So its time away went under `lost_disks`, and all of that counted as `unjudged`.

**Fix.** `lost_disks` is true in both cases, and stays whole. `unjudged` was true in neither: a lone edge acknowledges nothing, so the others have judged every sample that was. The ledger now notes when they had a quorum and lost no second disk, and only the rest is `unjudged`.
The first guess, that the ledger must keep which turbines were heard, was wrong: a turbine's other gateway may have reached only the lost edge.

**Test.** `TestTimeThatTheOthersJudgedIsNotUnjudged` plays a dead edge, one that is cut off, and two lost disks.

**Cost.** A program that read only `unjudged` must read `lost_disks` too, to hear of [K1](K1.md).
