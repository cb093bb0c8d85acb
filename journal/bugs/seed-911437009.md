# seed-911437009: a fast clock's leap in a backlog is called a silence for a while

**Found by** a sweep of the simulation: seeds 911437008 and 911437009. Both also fail before that day's fixes.

**How it shows.** A field clock steps 16 or 20 s forward in an outage. An earlier revision lists the leap as `source_silent`, where `not_dated` is true. The last records are right.

**Causes,** from printing each piece with the ledger's waits.

- **911437009.** The backlog stalls just as its fast stamps pass the present. Its newest sample then looks on time, so the wait no longer counts as leapt (`HasLeapt` in `dating/stall.go`). The reason stays wrong while the stall lasts.
- **911437008.** The backlog is moved in three looks, as its offset grows. After the first, the rest of the leap lies in a span from which samples have moved. A silence there is no gap of the piece, so only headquarters finds it, and no cause is held against it. The next revision comes 14 s later.

**Fix.** A backlog counts as behind until it is on time and has kept one lag for 2 s (`isBehind`). A fast clock's only passes the present.
And while a leap is in doubt, a part of it that has no samples is listed as a gap, even where a void spans it (`reopenLeaps` in `source/stall.go`). That gap gets its cause, and is pulled again, as any open one is.

| Not built | Why not |
|---|---|
| A note of `not_dated` | Headquarters would have to show it as open, and drop it again |
| Emptying only where the voided samples were | A void names its entries, and not their times. A read that lacks one can't tell whether it lay elsewhere, or is out of reach |
| Holding the pieces until the last move | A backlog can stall between two moves |

**Cost.** If a gateway with a right clock and a pause in its backlog leaves within 2 s of that backlog's end, its records stay `not_dated` until it is back. A fast clock gives the same input.

**Test.** Both seeds failed before, and are among those that once failed.
