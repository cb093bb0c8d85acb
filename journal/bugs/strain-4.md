# strain-4: one write of a thinned backlog stops an edge's alerts

**Found by** an independent test under stress, on real processes. A gateway uploaded 110,000 old samples of a 1 Hz sensor, 3 to 5 s apart. Unrelated alerts waited 23 to 34 s.

**Cause.** Each sample after a break is a piece of a doubt. `dating.Watch` dated them all under the lane's lock, and only then applied its bound of 1,024. Dating cost the square of the pieces, through `Spans.Add`.

**Fix.** The bound holds as pieces are added. Dating builds its sets in place, since a look has no such bound.

**Tests.** `TestAThinnedBacklogCostsLittleToDate`.
