# screen-23: A farm that no rule covers shows as watched

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
