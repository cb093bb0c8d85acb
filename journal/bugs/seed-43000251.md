# seed-43000251: a silence is missed across a lost disk and a blackout

**Found by** a sweep of new seeds.

**It shows** thus. Nothing of a sensor is sent from 45.1 s to 56.5 s, and its `silent` rule raises no alert. One of four edges is dead, another loses its disk at 41 s, and the rest stop in turn. It fails at ed4d375 too.

**Cause.** With no quorum, an edge listened from 45.3 to 50.1 s, knew that only in memory, and was killed. The ledger took the time for deaf, and the count began again. The seed's blackout is headquarters'.

**Fix.** Edges trade a diary of those times, and keep it on disk ([listening](../listening.md)).

**Tests.** The seed, and `TestListeningOutlivesARestart`.
