# caveat-27: The causes of an alert on trends aren't saved with it

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
