# stop-panic: an edge could panic as it stopped

**Found by** CI, once, under the race detector.

**How it showed.** "WaitGroup is reused before previous Wait has returned", in the prefix stages.

**Cause.** By reading: another edge's call began a catch-up while the stages waited for their work to end.

**Fix.** Work begins only before their context's end, and the wait comes after any such beginning.

**Test.** None of its own. It showed in the random stories of `internal/edge/flow`.
