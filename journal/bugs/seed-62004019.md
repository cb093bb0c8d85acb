# seed-62004019: a chattering state lost its samples after a step back

**Found by** replaying the seeds that once failed. A Sparkplug gateway's clock stepped back 10 s, just before an outage whose backlog came in any order.

**It showed** as 6 s of a state that a record called `source_silent`, though they had been acknowledged.

**Cause.** The state changed between two codes with a cycle of 0.2 s, which divides the step. So the second run had the first one's values at the same stamps.
Repeats that change four times were taken for a resend, whatever the rest of their message showed ([seed-71400447](seed-71400447.md)). A few were put right because other samples of that run lay around them. Which ones depended on how the backlog was cut.

**Fix.** Such a match proves a resend only if the sensor has not gone through those values at another time too (`edge/dating/recur.go`). Otherwise it goes by its message's other sensors, as a steady one does.

**Options.** Counting distinct values would miss a counter that wraps. Filling the second run's holes afterwards would need some of that run to have been recognised, and in one look none was.
The first version sought the message's own values, and failed 4 of 300 drawn backlogs, since a message can pass over a stretch.

**Left.** Such a sensor now shares a steady one's limit ([K2](K2.md)): its resend passes for the second run, if that has a gap just there and the message has other sensors' new values.

**Test.** `TestASensorThatRepeatsItselfKeepsItsSecondRun`: 300 of 300 drawn backlogs failed before, and none of 2,000 after.
