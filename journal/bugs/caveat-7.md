# caveat-7: An admin's clock offset mends no sample that is already kept

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
