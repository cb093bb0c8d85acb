# look-8: working through a search skipped most of a flood

An independent test of the pages of 0.6.0 in a browser found it.

**Cause.** A flood's row opens its first alert, and "Save and next" goes back in time.

**Fix.** The row's link names its last alert as the next. The first so comes up once more, with its verdict.

**Test.** `pages/test/slips.test.js`.
