# screen-11: a try on last month miscounts two-sided limits and groups

**Found by** an independent test of the pages in a browser. Four dips gave 4 alerts with `below`, and none with `outside`. One overheat of a group gave 7.

**Cause.** A try could read only one extreme, and fell back on the means. It also ignored the test's `group by`.

**Fix.** A key has members, any of which can meet a test, as in a live rule. A period's two extremes are two such members. The headline counts the possible periods too.

**Test.** `TestTryingOnTrendsCountsOnlyWhatTheyShow`.

**Cost.** A try of a two-sided limit reads its rows twice.
