# screen-16: One row with no extremes hides a stored peak in Trends

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
