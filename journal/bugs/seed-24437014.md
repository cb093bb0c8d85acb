# seed-24437014: a switch's span stays `edges_away` though every edge is back

**Found by** a sweep of the simulation. It fails in some orders of goroutines.

**How it shows.** Of three edges, one is off from 6 to 14 s, and later comes back with an old disk. Another is deaf from 7 to 52 s. A gateway that picks an edge for each write sends a switch.
Eight minutes later, records still list 8.7 to 14.5 s of it as `edges_away`, and open. No sample of that span was acknowledged.

**Open.** It was not traced. The seed is an expected failure.
