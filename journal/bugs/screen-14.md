# screen-14: Trends rank a turbine last if its first or last days are missing

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
