# load-4: an edge that took over delayed its own turbines' alerts

**Found by** an independent test of failover under load.

**It showed** on three edges with eight rolling means. When one was killed, 16 of 200 alerts of the others' turbines were late, by up to 3.65 s, with cores idle.

**Cause.** Every task that had moved caught up at once. Only one part of a fetch took a turn, so dozens of goroutines read logs and ran steps on an edge's two threads, and live samples queued behind them at each hop.

**Fix.** A step of over 50,000 samples takes one of two turns, from its fetch to the end of its calculation. Those with least left go first, and small steps wait for none.
On real processes no alert was late, and the slowest took 0.82 s. Full size has not been measured.

**Cost.** Heavy rules of the turbines that moved catch up two at a time.

**Test.** `TestAnEdgeThatTakesOverReadsFewLargeStepsAtOnce` in `internal/edge/flow`.
