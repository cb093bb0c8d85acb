# seed-72011198: a backlog's alerts were confirmed just before its clock proved fast

**Found by** a sweep of the simulation.

**How it showed.** In a blackout, a gateway rebooted with its clock 5 s fast. Its backlog came as the edges started. Alerts in it were confirmed, withdrawn 2 s later, and raised again at their true times.

**Cause.** The backlog was logged before its feed began. The new watch took only the last entry, and a fast clock's backlog ends with samples that seem on time.

**Fix.** If any entry of the last 30 s was late, the watch takes them all, from the first (`watchLogged`). See [moving once](../moving-once.md).

**Test.** `TestABacklogFromBeforeAFeedBeganIsInDoubt` in `internal/edge/source`. The seed also showed [seed-72011202](seed-72011202.md).
