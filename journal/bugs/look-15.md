# look-15: a farm with no quorum "would lose" it

An independent test of the pages of 0.6.0 in a browser found it.

**Cause.** `headroomOf` did not ask whether the farm had one.

**Fix.** Such a farm has no headroom to show. An edge no longer advises opening another's pages as if one were sure to run.

**Test.** `TestFleetShowsHeadroom`.
