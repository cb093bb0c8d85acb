# story-6: a refill on a slow path delays alerts by over a second

**Found by** sweeps of the stories with interrupted goroutines.

**It showed** as an alert 1.075 s late in `TestRefillDelaysNoAlert`, in three orders. In the others the slowest took 0.85 s.

**Cause.** The edge asked for the next answer as soon as it had one. The live batches that had waited behind that one were then still in the socket, so new ones waited for those and for the next answer. The delay was an answer's time divided by the path's spare share, and not an answer's time.

**Fix.** The edge rests for as long as the last answer took, up to 2 s. The slowest alert now takes 0.47 to 0.58 s. On a fast path the rest is a round trip.

**Test.** `TestRefillLetsLiveBatchesCatchUp`, on a narrower path. It failed in four orders of four without the fix.
