# caveat-21: `doctor` passes a lone headquarters that has no backup

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
