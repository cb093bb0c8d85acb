# engine-2: true alerts were withdrawn while their edges were only out of reach

**Found by** an independent test of the engine, on real processes.

**It showed** when two edges of five, or one of three, were parted from the rest and kept the gateways. Their alerts were withdrawn a minute after the parting, and the records said `source_silent`.

**Cause.** Headquarters hands such an alert to the side that has the ledger. That side took the edges that it had as down to have stopped, so the hole was the source's, and a review that found no samples withdrew the alert.

**Fix.** An alert that only headquarters knew of shows that an edge which is away was at work, and the ledger keeps that until the edge reports (`edge/state/apart.go`).

- A review takes such an alert, and its end, as given wherever it has a hole that the alert did not. It is provisional for 3 minutes, and then names the hole.
- A missed change leaves no hole. So if the rule reads a report-on-change sensor, an alert that is not found stays provisional until that edge returns or is retired.
- A record's silences are `edges_away` for that time, and for all the time that two edges are down.
- The alerts are judged again when the edge returns with its disk.

**Not chosen.** Giving tasks every hole as `edges_away` while an edge is down. They count no silence in such a hole, so one dead edge would turn off every `silent` rule.

**Cost.** While two edges are down, a field source that really is silent shows as `edges_away` too.
At first a batch source did as well, which `TestSilenceIsNoLossOfCopies` caught. Its gateway is now asked every 2 s for as long as both last, and its word is logged.

**Test.** `TestAnAlertIsNotWithdrawnWhileItsEdgesAreOutOfReach`.
