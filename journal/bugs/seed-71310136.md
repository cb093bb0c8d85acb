# seed-71310136: with no healthy edge, the Go client stays 4 s on a frozen one

**Found by** a sweep of the simulation.

**How it showed.** One edge was dead, one cut off, and the third froze. An alert came 4 s after its sample.

**Cause.** The client had just begun to search for a healthy edge, and had turned down the one that answered. That search waited 3 s for the frozen edge, and the next came a second later.

**Fix.** Its own edge's silence ends such a search, and begins one that takes any edge.

**Test.** `TestPublisherLeavesAFrozenEdgeAsSoonWhenNoneIsHealthy`, and the seed.
