# wallclock-1: once the edges' clocks are put right, the Go client's turbines raise nothing

**Found by** an independent check of clients' records.

**How it showed.** The edges' clocks were an hour ahead, and were put right. Every batch was then refused as `future`, for that hour. One edge that came up first after a blackout, with a wrong clock, was enough too.

**Causes.**
- The client's farm time never went back, and its queued batches kept their offset.
- It took the "median" of whichever edges answered, even one that was out of touch with its farm. It asked them at most once a minute, and never in a session that was refused at once.
- With the client mended, the real case still failed. A feed began from the batches that lay an hour ahead, and its frontier leapt there.

**Fix.** When farm time goes back by over 5 s, the client dates again what is not acknowledged, and connects anew. It asks the time as soon as any status disagrees. Edges that are too few and out of touch change no belief. A feed passes over batches that lie further ahead than any edge would take.

**The first fix broke another case,** which an independent test of it found. Edges that came up an hour behind were followed too, and a right backlog was dated again for good. The client now goes back only if its own clock agrees with the edges' new time: `TestARightClockDoesNotFollowEdgesThatAreSetBackWrongly`.

**What is left.** A source whose own clock is wrong too keeps its offset, and is refused until it is restarted. What was acknowledged under the wrong clock keeps those times. A batch that was logged as the clock changed, and not yet acknowledged, is kept at both times.

**Tests.** `TestASourceGoesOnWhenTheEdgesClocksArePutRight` and the two after it, and `TestAFeedPassesOverBatchesFromBeforeTheClocksWerePutRight`. All fail without the fix. The finder's three stories pass on real processes.
