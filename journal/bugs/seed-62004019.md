# seed-62004019: a chattering state lost its samples after a step back

**Found by** replaying the seeds that once failed. A Sparkplug gateway's clock stepped back 10 s, just before an outage whose backlog came in any order.

**It showed** as 6 s of a state that a record called `source_silent`, though they had been acknowledged.

**Cause.** The state changed between two codes with a cycle of 0.2 s, which divides the step. So the second run had the first one's values at the same stamps.
Repeats that change four times were taken for a resend, whatever the rest of their message showed ([seed-71400447](seed-71400447.md)). A few were put right because other samples of that run lay around them. Which ones depended on how the backlog was cut.

**Fix.** Such a match proves a resend only if the sensor has not gone through those values at another time too (`edge/dating/recur.go`). Otherwise it goes by its message's other sensors, as a steady one does.

**Options.** Counting distinct values would miss a counter that wraps. Filling the second run's holes afterwards would need some of that run to have been recognised, and in one look none was.
The first version sought the message's own values, and failed 4 of 300 drawn backlogs, since a message can pass over a stretch.

**What that left.** A message with any new value passed for the second run in all that lay within 2 s of it. So its resends counted again where that run had a gap, or had not begun.
A test showed that of steady sensors too, and in a gap even of one that never repeats a value.

A sensor whose values never recur now shows which stamps of a message are resent, for all its sensors (`dating/mixed.go`).
Four changes that don't recur were the first proof. By reckoning, noise of a few levels gives those by chance about once in 10,000 messages, which would lose samples. So neither half of the match may recur.

**The limit.** These two histories give the same bytes at the same times. The clock has stepped back 10 s, each sensor has messages of its own, and one goes round in 0.2 s:

| History | Right answer |
|---|---|
| Its second run is whole | Keep both runs |
| It has a gap of 1 s. Just then, its message of 10 s before is resent | Keep that once |

The farm keeps both, so as to lose no acknowledged sample, if other sensors have new values there. A resend that is too short or too regular to prove itself goes the same way.

**Test.** `TestASensorThatRepeatsItselfKeepsItsSecondRun`: 300 of 300 drawn backlogs failed before, and none of 2,000 after.
`TestASensorThatRepeatsItselfIsResentWithTheRest`, `TestAResendOfValuesThatNeverRecurFillsNoGap`, `TestASecondRunThatMatchesByChanceIsNoResend`, and for the limit `TestKnownAResendOfACycleInItsOwnGapCountsOnce`.
