# wallclock-3: an edge whose clock is ahead makes its field gateways silent

**Found by** an independent check of clients' records.

**How it showed.** One edge of three was a minute ahead. The farm dropped it, but it went on taking writes. Their arrivals lay in the future, so `silent` rang, and was confirmed.

**Cause.** An edge allowed only for a slow clock of its own.

**Fix.** Once most edges have shown it over 5 s ahead for 1.5 s, it stamps field writes by their time.

**Not chosen.** To refuse the writes would lose those at QoS 0, and a client that starts from the top of its list would come back. To correct at once is not safe: an edge that wakes from a freeze reads old statuses, seems ahead, and would make right clocks look fast.

**What is left.** The writes of those first 1.5 s have late arrivals, and samples with no time in them are dated ahead.

**Tests.** `TestAnEdgeWhoseClockIsAheadLogsArrivalsByItsFarms`, and the two of package `mesh` on being ahead. The finder's story fails without the fix, and passes with 10 s and 60 s.
