# screen-28: Several pages have small untrue or unclear words

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
