# left-204: A true silence can be withdrawn, and raised again with another id

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix has been tried.
