# seed-71323058: a withdrawn alert was confirmed for a moment, when a look undid a move

**Found by** a sweep of the simulation.

**How it showed.** A gateway sent each 5 s newest first, and its clock stepped back 12 s just after an outage. Alerts at the wrong times were withdrawn, confirmed 14 s later, and withdrawn again.

**Cause.** A switch's watch called for a look that began within a flush. The flush's older part could not join its newer one, which counted as settled. It joined the second run, which had the same stamps, and the step was gone.

**Fix.** A piece that leads up to a settled one of its own flush joins nothing else. And a look that would begin among samples which an earlier one has moved begins where that did. See [moving once](../moving-once.md).

**Tests.** `TestALookMayBeginWithinAFlush` in `internal/edge/dating`, and `TestALaterLookMovesNothingBack` in `internal/edge/source`.

**Left.** The seed is late only: its step's flush has 0.35 s of the second run, so those alerts wait for the next. That is [clock-11](clock-11.md).
