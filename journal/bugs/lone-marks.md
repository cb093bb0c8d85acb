# lone-marks: what a cut-off edge misses is a gap in values that the others read

**Found by** an independent test of clients' records, as its tally-7.

**How it showed.** One edge of three crawled, and was cut off. Every Modbus turbine's switches then had gaps of up to 13 s, and two holds were missed.

**Cause.** An edge that is alone reads all turbines, and can't ask whether another has made a poll that it misses. So it marks each, and a mark is about the value, whoever reported it. So is the doubt at its connection's end.

**Fix.** While an edge doesn't hear all the others, its losses are of the sort that can be taken back. Once it hears them, it does that for each time which they have read and kept, and voids its doubts likewise (`direct/regrets.go`).
A loss stands if the value before it is one that only this edge saw, since nobody has seen that end.

| Not chosen | Why |
|---|---|
| Put the marks off until it is back | It alerts on those values meanwhile, and may die first |
| Void all that it wrote alone | A pulse that only it saw would be lost, with its alert |

**That left two kinds,** which an independent test found as gaps of up to 1 s after freezes.

- Only the edge's process knew which marks to take back, so they stood if it restarted first. A source stage now takes back any such mark as it reads it, if a connection has missed no change since, and has got past its end, and the value before it is not that edge's alone (`series/lone.go`).
- A poll that the others missed of any sensor counted as one of every switch, and a busy edge misses some at 10 Hz. A status now also has the times in which no change was missed. 0.6.0 passes over those.

**What is left.** A mark stands if its edge restarts, and each other connection has missed a change or ended since. It also stands if nobody has vouched again by the time that the farm first reads it.
The finder's script of freezes in a row left 5 to 12 of 12 switches with gaps. It then left none on quiet cores, and one of 0.1 s on busy ones, which was not traced. That of single freezes passes.
A record may list marks for a moment before they are taken back.

**Tests.** `TestWhatOnlyAnEdgeThatIsCutOffMissesIsNoGap`, `TestWhatACutOffEdgeMissedBeforeItsRestartIsNoGap`, `TestAValueOutlastsAPollThatTheStandbyMadeThoughItMissedOthers` and `TestAPulseThatOnlyAnEdgeThatIsCutOffSawDoesNotHoldThroughWhatItMisses`.
`TestKnownWhatACutOffEdgeMissedIsNoGapThoughTheOthersMissLater` is an expected failure.
