# screen-9: A rule with no name keeps its old limit in its title after Change a limit

**Found by** an independent test of the pages in a browser.

**Open.** No fix is in force.
