# left-614: After an outage on a slow link, an active critical alert waits behind thousands of older ones

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix has been tried.
