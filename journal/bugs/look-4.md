# look-4: a budget in the wrong unit erased every sample log

An independent test of the pages of 0.6.0 in a browser found it. `hold_mb = 1`, meant as gigabytes, passed its trial on each edge.

**Cause.** A trial shows only that an edge works, and erasing is work.

**Fix.** Headquarters asks first about a lowered budget that is below what an edge keeps, or under 1,000 MB. The page and the command pass the question on.

**Test.** `TestABudgetThatWouldEraseSamplesIsAskedAbout`, and `pages/test/settings.test.js`.

**Cost.** A script that lowers a budget that far needs `--yes`, or `confirm`. An edge's own file is not checked.
