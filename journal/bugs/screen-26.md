# screen-26: A receiver's old test result stays beside its later state

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
