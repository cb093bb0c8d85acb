# K65: a gateway's backlog is judged late

**Found by** the `chaos` scenario.

**It showed** in seed 9321: a backlog of 110 s was judged 32 s after its gateway's return, against a limit of 11 s.

**Cause.** Goroutine dumps showed 100 to 450 reviews waiting on an edge, of which only a few finished each second. They follow a blackout or another edge's failure.
An edge of two processors has one turn for work on the past, and work can't be interrupted. Between any two steps of a review, a snapshot's piece took that turn to be compressed.

**Fix.** When snapshots have every turn, rules get one more.

| Seed 9321, one run each | Before | After |
|---|---:|---:|
| 16 cores, 46% idle: the backlog is judged after | 32 s | 23 s |
| The slowest alert that was due as an edge failed | 4.9 s | 0.9 s |
| 45 turbines on 6 cores, 15 to 25% idle: the backlog is judged after | 12.5 s | 20 s |

So it helps where an edge has a processor to spare, and may hurt where it has none.

**Cost.** Both of an edge's processors can be busy with the past, so live samples may wait for a time slice.

**Test.** `TestNoWorkWaitsForALowerClass` in `internal/edge/sched`.

**The rest** was peeks that waited for the reviews' ration, and reads that queued behind those of quiet tasks: see [the order of work](../reading-the-past.md#where-a-backlogs-seconds-went), which names the tests.
Snapshots' work also rests while a review has waited for over a second (`TestARunnerSaysWhileItsReviewsAreHeldUp`), so records can come later after a failover.

Seed 9321 then had no violation, in one full-size run on 24 cores. The backlog was judged 3.8 s after its gateway's return, which was 13 s after a blackout. On 12 full cores, just to take it in took 10 s.
