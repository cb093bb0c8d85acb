# load-7: ten one-hour look-backs, added at once, delayed unrelated alerts

**Found by** an independent test under load.

**It showed** when ten rules `read bolt load | change over 1 hour` were saved on six turbines. Unrelated alerts took 3 to 8 s, and the edges grew by 4.9 GB.

**Cause.** Starting a task filled its whole hour of history with "unknown", 69 MB, and did so twice. An edge starts its tasks under the ledger's read lock.

**Fix.** That history is allocated in pages, as time reaches them. On real processes no alert was delayed, and the edges had grown by 171 MiB after 15 s.

**Left.** After an hour each task does hold its 69 MB. Nothing adds that up over rules.

**Test.** `TestALongLookBackTakesNoMemoryToStart` in `internal/rule/stage`.
