# screen-13: A shelf or trial shows as in force at a farm that has not had it

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
