# caveat-7: An admin's offset mends no sample that is kept

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
