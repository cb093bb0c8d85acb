# view-3: a farm with no quorum shows an empty backlog at headquarters

A test of the pages of 0.5.0 in a browser found it. With two of three edges dead, Fleet had "0 B" waiting. The farm said that it could not use its link, which it was using.

**Cause.** The page and the command each took a link that is up for current figures. A leader that loses its quorum keeps its link.

**Fix.** The server decides once, in `counted`: that takes a leader with a quorum, whose reports are crossing. `doctor` goes by it too.

**Test.** In `pages/test/unsaid.test.js`, "a leader that keeps its link without its quorum". `TestAFarmsCountsNeedALeaderWithAQuorumAndItsReports`.
