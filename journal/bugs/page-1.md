# page-1: a flood is cut at the list's first 200 alerts, and shown as whole

**Found by** an independent test of the pages in Chromium: a flood of 402 was shown as 140, with the wrong first turbine, and as seen while 262 were not.

**Cause.** The page stopped loading when its last row was a lone alert. Rows are ordered by their ends, so that says nothing of where a flood begins.

**Fix.** A row is whole once the list reaches a minute before its first alert. The page loads until a screenful is whole, and holds back the rows after that. Where it can't have all of a flood (an old one that is partly active, over 20,000 alerts, or a search that leaves some out), the row says "at least" or "matching". A busy list now takes a second request, of 4,000 alerts, more often.

**Test.** `pages/test/truth.test.js`, the three tests of floods. Another there checks that an alert whose end is taken back becomes active again, which already held.
