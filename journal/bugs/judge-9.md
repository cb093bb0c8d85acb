# judge-9: an imported row hid a measured one

**Found by** an independent test of rules and trends.

**It showed** when an outage was filled with imported means, and its backlog then came with one bad sample in 600. The peak was missing, and `--remove` left no row.

**Cause.** An import has the count of a full period, and the row with the higher count stayed.

**Fix.** An imported value stays only where nothing was measured.

**Test.** `TestAMeasuredValueTakesThePlaceOfAnImportedOne` in `internal/edge/trending`.
