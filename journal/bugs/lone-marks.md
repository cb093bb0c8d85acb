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

**What is left.** The marks stand if the edge restarts before it is back, or an import comes between. So they do if the others have missed a poll of any sensor in that time, or at eight times since.
An independent test of the fix still had such a gap, of up to 1 s, in one of twelve freezes of 1.5 s on a busy computer. It was not traced.
A record may list them for a moment before they are taken back.

**Tests.** `TestWhatOnlyAnEdgeThatIsCutOffMissesIsNoGap` and `TestAPulseThatOnlyAnEdgeThatIsCutOffSawDoesNotHoldThroughWhatItMisses`. `TestKnownWhatACutOffEdgeMissedBeforeItsRestartIsNoGap` is an expected failure.
