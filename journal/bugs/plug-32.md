# plug-32: a failure in a backlog shrinks to an instant, with no mark

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway with no signs of life sent a failure of 14 s and its return in one write, both with the value's time. The record was good throughout, and an alert on that time was confirmed with no mark.

**Cause.** Each counts from its arrival. A failure was marked as undated only if its write went on to a later sample.

**Fix.** It is also marked if the write goes on to its return, and the edge has had no sign of life from that source (`markHistory`). The value is then `order_unknown` from its own time until they came. Nothing in the input tells when it failed, so rules still use it, as they do any unsure value.

**Still so.** A failure and a return in separate writes count from their arrivals, however close those are.

**Test.** `TestAFailureAndItsReturnThatNothingDatesLeaveTheValueUnsure`.

**Cost.** With no signs of life, a live failure that is shorter than a flush gets that mark too. A heartbeat avoids it.

`TestKnownAFailureAndItsReturnInTwoWritesLeaveTheValueUnsure` shows what is left, as an expected failure.
