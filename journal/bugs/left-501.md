# left-501: A snapshot's feed has no bound on its memory while a frontier waits

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix is in force.
