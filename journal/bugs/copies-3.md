# copies-3: retiring a farm's first edge lost what it had taken alone

**Found by** an independent test of the operator's tools.

**It showed** when two edges joined a lone one, which was then retired. All 1,182 of its earlier samples were gone.

**Cause.** Only a replaced disk copied anything, and the guard assumed two copies.

**Fix.** An added edge starts a [census](../census.md) like any other change. Until that ends, the ledger names the first edge as sole, and its absence counts as both copies'.

**Test.** `TestTheFirstEdgeMayGoOnlyOnceAnotherHasItsEntries`, in `internal/edge/keep`.
