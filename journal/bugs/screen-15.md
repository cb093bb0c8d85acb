# screen-15: An import of trends takes -9999, or a minimum above its maximum

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
