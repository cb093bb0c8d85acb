# screen-17: The median of directions near north can be over 360

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
