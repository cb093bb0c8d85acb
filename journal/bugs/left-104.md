# left-104: retiring an edge took the last good copy

**Found by** reading the journal's open limits, and then a run on real processes.

**It showed** with one bad bit on the other edge, which nothing had read. `retire` agreed, and 500 acknowledged samples were `disk_failed`.

**Cause.** The census asks only a log's index whether it has an entry.

**Fix.** In the handover of [left-105](left-105.md), an edge reads the entries from its disk before it answers.

**Test.** `TestACheckedLogDoesNotVouchForDamageThatNobodyHadRead` in `internal/edge/log`.
