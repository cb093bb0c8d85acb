# caveat-12: A trend row lacks part of its period if late samples come after the log has dropped the rest

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
