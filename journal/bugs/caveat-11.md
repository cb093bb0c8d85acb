# caveat-11: A rule on trends misses input that is a day late

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
