# frozen-farm: a frozen farm's silence is put on the source

**Found by** an independent test, as a lead. With every edge paused, the record said `source_silent` for what a gateway had dropped meanwhile.

**Cause.** [K34](K34.md)'s fix gives `farm_down` only where the ledger has the farm as deaf and the log was closed. A freeze closes no log.

**Fix.** An edge remembers its own stalls of 2 s or more (`ingest/stalls.go`), and they count as a closed log does.

**Left.** It remembers them only until it restarts, and the ledger notices only a pause of over 4 s.

**Tests.** `TestASilenceWhileTheFarmWasFrozenIsNotTheSources` and `TestOnlyLongStallsAreRemembered`. The simulation's pause stops no timers, so it can't show this.
On a real cluster with three edges paused for 15 s, the record gave `farm_down` for just that time.
