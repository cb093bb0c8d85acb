# seed-24437014: a switch's span stays `edges_away` though every edge is back

**Found by** a sweep of the simulation. It fails in some orders of goroutines.

**How it shows.** Of three edges, one is off from 6 to 14 s, and later comes back with an old disk. Another is deaf from 7 to 52 s. A gateway that picks an edge for each write sends a switch.
Eight minutes later, records still list 8.7 to 14.5 s of it as `edges_away`, and open. No sample of that span was acknowledged.

**Cause,** from printing each piece. As the quorum came back, one edge sent the span as a gap that takes restated values back, in edition 206. The lane then moved to an edge that had recorded the span a moment before, in edition 203.
Headquarters stored that piece, and rightly let no earlier edition fill such a gap. The uplink took the span for saved, and never asked again.

**Fix.** The uplink remembers where it has sent such gaps, and pulls again if a piece for one has an earlier edition (`isPassedOver`). The recorder has by then forgotten its copy.

**Not chosen.** Headquarters could refuse the piece, which would also cover a change of leader between the two pulls. That was only read, and never seen. But a farm whose editions had gone back would be refused for ever.

**Test.** `TestAnEarlierEditionDoesNotFillAGapThatTookValuesBack`. The seed failed in orders 1 and 7 of 0 to 8, and now in none.
