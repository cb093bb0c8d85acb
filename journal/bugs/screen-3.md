# screen-3: The grid report says "Dips 0" when the voltage is missing

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
