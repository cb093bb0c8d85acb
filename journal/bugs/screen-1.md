# screen-1: The grid report gives no dip for the second of two faults within 30 s

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
