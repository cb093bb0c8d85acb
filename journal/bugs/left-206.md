# left-206: In a group, a second sensor's same alarm code doesn't ring after a gap of 80 s

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix has been tried.
