# screen-4: The grid report says "tripped" across a gap, or of a stop before the event

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
