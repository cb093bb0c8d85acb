# stale-away: a gap is put down to edges that have long been back

**Found by** a story that was written to test something else. An edge of five was cut off with a gateway, and lost its disk at 45 s. Another's network was slow from 46 to 226 s. The source was silent from 44 s, and its alert came with its backlog at 281 s.

**It shows** in some orders of goroutines, also on `cbaa4004`. The first revision lists 43.8 to 45.9 s as `edges_away`, open, though every edge has been well for a minute. In the run that was followed, the next revision said `source_silent`, 22 s later. No sample was lost.

**Cause.** The record was true, and the story was wrong. The slow edge was still out of reach. The simulated port of 20 kbit/s had booked over four minutes of turns, and connections waited for those after the fault had ended. The checks took that edge for well.

**Fix.** The story drains those turns as its fault ends (`memnet.World.Drain`). Nothing else in it has changed, nor has the product.

**A lead.** An edge dials again only a peer that it doesn't hear. One that it hears, and that says that it can't hear this one, keeps its stuck connection. To dial that again after 5 s did not mend the old story by itself. Edges now do so: [verge-6](verge-6.md).

**Test.** `TestAGapIsNotPutDownToEdgesThatHaveLongBeenBack`.
