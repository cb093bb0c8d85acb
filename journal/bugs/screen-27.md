# screen-27: Two receivers on one host have identical rows

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
