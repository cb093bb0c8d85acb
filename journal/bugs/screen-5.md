# screen-5: the grid report reads only the nearest snapshot

An independent test of the pages in a browser found it. A snapshot by hand that ended just before a fault gave "0 dips", with no note.

**Cause.** Each turbine had one source, and time outside it was not missing.

**Fix.** Each stream is joined from all snapshots, the nearest first. One is opened only if it may add something, so a storm costs few pictures. Time that none has is noted, but for up to 5 s at either end of the minute.

**Test.** `TestAGridReportJoinsSnapshots`.

Making every count unknown for unsaved time at the ends was rejected: a report a second off its alert would say nothing.
