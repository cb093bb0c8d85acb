# screen-6: Change a limit saves 1,8 as 18

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
