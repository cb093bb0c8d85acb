# screen-24: Fleet tells an account of one farm that there is no backup, and shows a sound rule as broken

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
