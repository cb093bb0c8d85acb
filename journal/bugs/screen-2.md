# screen-2: The grid report counts a gap in a dip's length

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
