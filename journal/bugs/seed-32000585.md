# seed-32000585: a record says `farm_down` untruly

**Found by** a sweep of the simulation. A gateway had been dead for a minute, and the record gave `farm_down` for the 6 s before a blackout.

**Cause.** [K34](K34.md)'s fix begins a blackout at the last entry in the log of the edge that runs the link, but at most 4 s before the ledger's last.
That edge kept only the dead gateway's turbine, so its log was idle, and the whole 4 s were added.

**Fix.** A log whose last entry is over 4 s older than the ledger's says nothing of when the farm stopped, so the ledger's counts (`source/annotate.go`).

**Left.** If the only gateway that the log hears stops under 4 s before a blackout, those seconds are `farm_down`. A disk that had synced nothing for that long leaves the same log.

**Tests.** `TestASilenceBeforeABlackoutIsTheSources`, and the seed.
