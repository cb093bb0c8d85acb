# screen-5: The grid report reads only the nearest snapshot, and says "Dips 0" of time outside it

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
