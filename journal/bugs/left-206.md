# left-206: A second converter's alarm code doesn't ring after a gap of 80 s

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix is in force.
