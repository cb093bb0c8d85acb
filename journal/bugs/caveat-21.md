# caveat-21: `doctor` passes a lone HQ that has no backup

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
