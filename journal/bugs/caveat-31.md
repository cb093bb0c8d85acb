# caveat-31: Fleet counts samples that the farm does not have as waiting to upload

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
