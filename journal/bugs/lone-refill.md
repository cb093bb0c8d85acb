# lone-refill: an edge that is left alone doesn't ask its batch gateway for the past

**Found by** `TestReasonsInAPartition`, which failed on the batch protocol in 2 of 46 plain runs, and in 9 of 223 fixed orders. An alert 2 s into a partition came 23 s late, with the quorum. Every answer was right in the end.

**When.** The gateway is with the edge that is neither primary nor standby of its lane. Of 112 orders, the 4 that left it there failed, and the other 108 passed.

**Cause.** An earlier episode's 10 s to clear began before the parting. Without those samples the edge can't end it, so the new fault is part of it.
The gateway has them. But `refill.notice`, in `edge/ingest/recall.go`, wakes only when `sink.Epoch` changes. That is the view's epoch, which can't move with no quorum. A new connection does ask. Release 0.3.0 has the same `Epoch`.

**A second symptom.** An alert of the first 2 s is shown 2.5 s after it is raised. From the code: the edge counts as cut off until an entry reaches its own log, and the alert lacks input, so `mayBeARepeat` holds it.

**A wrong guess.** That the edge can't know, and the story asks too much. With no episode across the parting, the second symptom still failed 2 of 391 orders.

**Fix.** `Epoch`, in `edge/sink.go`, also changes when the edge loses or finds its leader.

**Cost.** Every gateway of a lone edge sends up to two minutes again. What that costs a full-size farm has not been measured.

**Tests.** `TestALoneEdgeAsksForThePast` and `TestAnAlertJustAfterAPartingIsPrompt` show the two symptoms. `TestReasonsInAPartition` is the story that found them.
