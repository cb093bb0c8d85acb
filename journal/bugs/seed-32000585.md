# seed-32000585: a record says `farm_down` untruly

**Found by** a sweep of the simulation. A gateway had been dead for a minute, and the record gave `farm_down` for the 6 s before a blackout.

**Cause.** [K34](K34.md)'s fix begins a blackout at the last entry in the log of the edge that runs the link, but at most 4 s before the ledger's last.
That edge kept only the dead gateway's turbine, so its log was idle, and the whole 4 s were added.

**A first fix** ignored a log whose last entry was over 4 s older than the ledger's. A gateway that stopped less than that before a blackout was still excused.

**Fix.** No log's entries count. The farm was down from a second before the ledger's last command, or the last that any diary shows ([listening](../listening.md)).

**Tests.** `TestASilenceBeforeABlackoutIsTheSources`, and the seed.
