# seed-911437009: a fast clock's leap in a backlog is called a silence for a while

**Found by** a sweep of the simulation: seeds 911437008 and 911437009. Both also fail before that day's fixes.

**How it shows.** A field clock steps 16 or 20 s forward in an outage. An earlier revision lists the leap as `source_silent`, where `not_dated` is true. The last records are right.

**Causes,** from printing each piece with the ledger's waits.

- **911437009.** The backlog stalls just as its fast stamps pass the present. Its newest sample then looks on time, so the wait no longer counts as leapt (`HasLeapt` in `dating/stall.go`). The reason stays wrong while the stall lasts.
- **911437008.** The backlog is moved in three looks, as its offset grows. After the first, the rest of the leap lies in a span from which samples have moved. A silence there is no gap of the piece, so only headquarters finds it, and no cause is held against it. The next revision comes 14 s later.

**Open.** No fix was built. To keep a wait leapt until its source is proved would leave records partial for good, if a gateway with a right clock leaves just after its backlog.
The second needs a note of `not_dated`, which headquarters would have to show as open, and drop again.

**Test.** Both seeds are expected failures.
