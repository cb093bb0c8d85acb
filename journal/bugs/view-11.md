# view-11: a trial that no farm has heard of "would have raised 0 alerts"

A test of the pages of 0.5.0 in a browser found it. Its farm's link was down.

**Cause.** The summary added up whatever farms had last said, of any version.

**Fix.** The coverage lists `uncounted_farms`. With any, the count is "not known" or "at least".

**Test.** In `pages/test/unsaid.test.js`, "a trial on a farm with no link has no count". `TestAFarmsCountsNeedALeaderWithAQuorumAndItsReports`.
