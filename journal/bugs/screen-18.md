# screen-18: A spectrum's strongest frequency can be a neighbour's, or come from too short a span

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
