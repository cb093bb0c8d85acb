# stale-away: a gap is put down to edges that have long been back

**Found by** a story that was written to test something else. An edge of five was cut off with a gateway, and lost its disk at 45 s. Another's network was slow from 46 to 226 s. The source was silent from 44 s, and its alert came with its backlog at 281 s.

**It shows** in some orders of goroutines, also on `cbaa4004`. The first revision lists 43.8 to 45.9 s as `edges_away`, open, though every edge has been well for a minute. In the run that was followed, the next revision said `source_silent`, 22 s later. No sample was lost.

**Cause.** Not found. One run without the slow network passed, as did one with a slow processor in its place. A slower processor failed. One run on `cbaa4004` failed in another way: an edge was still catching up at its end.

**Test.** `TestKnownAGapIsNotPutDownToEdgesThatHaveLongBeenBack`.
