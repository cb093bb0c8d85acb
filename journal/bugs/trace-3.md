# trace-3: after a clear, a turbine with a slow clock raises nothing for its next fault

**Found by** an independent check of recorded requests against the promises.

**How it showed.** With a clock 60 s slow, a fault 15 s after a clear by hand raised nothing, and coverage listed no doubt.

**Cause.** The clear is dated by the farm's clock. The fault's samples were dated before it, and joined the cleared episode.

**Fix.** Source stages report each steady lag to the ledger (`series/delay.go`, `state/delays.go`), and a clear is dated that much earlier. A delay gives the same input as a slow clock, but there too the person can't have seen what had yet to arrive.

**Test.** `TestASlowClocksFaultJustAfterAClearByHandRings`.

**Cost.** Such an alert's `cleared` is on its samples' clock, as its `time` is. New fields in reports and in the ledger.

**A wrong guess.** The first fix only listed the span as `predated`, on the view that the two worlds need different answers. That mark remains for a lag that is not steady, and for a switch with no signs of life.
