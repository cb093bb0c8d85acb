# screen-19: The peers' median miscounts turbines that are in a gap

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
