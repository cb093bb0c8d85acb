# view-13: Change a limit moves one end of an even range, and ticks unlike rules

A test of the pages of 0.5.0 in a browser found it. From 25 to 30 gave `outside -25 to 30`. From 10 ticked both `below 10` and `compare with farm | above 10`.

**Cause.** Limits were matched by number and unit alone.

**Fix.** A test's two limits that mirror each other move together. Each limit has a sort: its unit, its side, and any step that makes the value something else than a reading. With several sorts, none is ticked.

**Test.** In `pages/test/unsaid.test.js`, "a new limit moves both ends of an even range". `TestALimitIsChangedHoweverItIsWritten` and `TestLimitsThatShareOnlyTheirNumberAreToldApart`.
