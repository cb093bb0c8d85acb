# screen-11: Trying a rule on trends miscounts `outside` and grouped rules

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
