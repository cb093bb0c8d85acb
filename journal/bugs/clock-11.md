# clock-11: alerts wait after a field clock's step back

**Cause.** The new run is dated only once it has shown its pace. Until then it is the input of a late or corrected sample, which must keep its time. Promise 7 allows 1 s.

| A first answer takes | An alert in the step's flush of 5 s comes after |
|---|---|
| Three messages | 15.6 s |
| Two that are 2 s apart | 10.6 s |
| Or one flush, in which the first run ends early by just the length of the second (`edge/dating/takeover.go`) | Under 1 s |

**What failed.** The last first went by the last piece to come. In a shuffled flush, some of a kind's sensors then moved and others not, and a record called those silent (62004019).
Without asking that nothing else has come since, it moved part of a right clock's shuffled backlog, in 1 of 300.

A paced gateway waited 100 s for that answer ([seed-93000813](seed-93000813.md)), and a clock that was put right 10 s ([seed-71990102](seed-71990102.md)). Every step back now has the same.

**No fix is possible** for the wait until two messages have shown one lag. A flush comes at 55 s, with stamps of 10 to 15 s and a fault at 14 s.
In one world the clock has stepped back 40 s, and promise 7 wants an alert of 54 s by 56 s. In the other the clock is right, and those samples are late. Promise 6 then forbids any offset, since nothing is evidence of one, and the alert is of 14 s.
Up to the next flush the input is the same, so any answer by 56 s breaks a promise in one of them. The same holds through an outage, and through a backlog, until that ends.

No setting parts them. A site could say that a gateway never sends old samples after newer ones, but a retry or a second queue does that unasked, and the farm would then move right samples on no evidence.

So the farm shows at once what is true in both: a provisional alert at the stamps' time, with `unverified` times. It is withdrawn, and raised at its true time, once the clock has shown itself.
A rule that looks back may have no such alert, if the first run's samples lie among the second's.

The same goes for a flush with under 0.5 s of the second run ([seed-71323058](seed-71323058.md)): a few late samples of a right clock look just so.

**A reader's verdict.** The two worlds hold, and one test plays both. What the farm shows in that second is true in both.
But **a declaration could part them.** Many gateways have one queue, and a retry repeats stamps and values, which the farm can tell. At a site that declared that, new values on old stamps would prove a step, and could be `estimated` by their arrivals at once.
That a site may declare wrongly is so of every setting. So this is no limit that nothing can lift. It is an open delay, with right answers in the end, and the setting is not built.

**Tests.** `TestAnAlertInTheFlushOfAStepBackIsPrompt`, and `TestAnAlertOnOldStampsIsProvisionalAndUnverifiedInBothWorlds`, which plays both.
`TestKnownAnAlertJustAfterAStepBackIsPrompt` and `TestKnownNoAlertWaitsForAClock` are the expected failures.
