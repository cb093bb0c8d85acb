# screen-11: Trying a rule on last month miscounts two-sided limits and groups

**Found by** an independent test of the pages in a browser.

**Open.** No fix has been tried.
