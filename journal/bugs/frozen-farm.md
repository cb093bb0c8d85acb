# frozen-farm: a frozen farm's silence is put on the source

**Found by** an independent test, as a lead. With every edge paused, the record said `source_silent` for what a gateway had dropped meanwhile.

**Cause.** [K34](K34.md)'s fix gives `farm_down` only where the ledger has the farm as deaf and the log was closed. A freeze closes no log.

**A first fix** had an edge remember its own stalls of 2 s or more. It forgot them at a restart, and the ledger noticed only a pause of over 4 s.

**Fix.** `farm_down` is any time in which the farm was deaf, and no diary covers a freeze of 2 s ([listening](../listening.md)). A command says whether its proposer has just woken, so the ledger notices those too.

**Tests.** `TestASilenceWhileTheFarmWasDeafIsNotTheSources`, `TestAShortStandstillIsDeafOnlyAfterAFreeze` and `presence/testdata/frozen_farm.txt`. The simulation's pause stops no timers, so it can't show this.
On a real cluster with three edges paused for 15 s, the record gave `farm_down` for just that time.
