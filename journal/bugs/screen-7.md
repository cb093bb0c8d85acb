# screen-7: Change a limit silently skips some rules

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
