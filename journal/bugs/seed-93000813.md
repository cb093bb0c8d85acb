# seed-93000813: A gap has a false reason or span, in that seed's story of faults

**Found by** an independent test of the engine and its checks.

**Open.** No fix has been tried.
