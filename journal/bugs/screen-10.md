# screen-10: Trying a rule on last month says 0 alerts where there is too little data to judge

**Found by** an independent test of the pages in a browser.

**Open.** No fix has been tried.
