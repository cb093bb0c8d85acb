# screen-26: After a failing receiver is mended, its next alert can wait for the retry that was already due, even after a test was accepted

**Found by** an independent test of the pages in a browser.

**Open.** The stale "Accepted" is mended and tested; waking the sender was not tried.
