# retry-7: a late change doesn't follow a step that its gateway's periodic samples prove

**Found by** an independent test of the fix of [K11](K11.md), on real processes.

**It shows** in two ways. In a backlog after a step of 10 s forward, the periodic samples move, and a change among them stays 10 s late, with its confirmed alert.
And with a flush every 5 s, a change that comes 13 s after a 20 s fast clock was put right is dated 20 s early.

**Cause,** by reading. The correction moves only sensors that have had an offset of their own, and a change that comes late proves none. `sharedStep` refuses a change that is over 2 s late, unless the old clock can't have given its time.

**The difficulty.** Unlike [K32](K32.md), some evidence exists. A fix must know that the change has the same clock as those samples, which a gateway that relays several devices doesn't promise.

**What failed.** A change that was sent between periodic samples of its own source time took their clock, and so did that sensor's other changes in the same run. In 800 drawn gateways, misdated changes fell from 1,157 to 420, but wrong final values rose from 2 to 6.
An independent test of the fix then found [second-1](second-1.md) and [second-2](second-2.md) on real processes. Both withdraw true alerts that were right before, so the fix was undone. Moving only those changes that have such neighbours of their own has not been tried.

| Also weighed | Why not |
|---|---|
| Every change follows its gateway | Telegraf relays OPC UA with the server's times, and Modbus with its own |
| A change follows if its time lies within its message's | So does one of a right clock, in any message that is longer than the error |

**Fix.** A change follows the piece of periodic samples that spans its stamp, if its last change had that sensor's offset. One that is on time under its own offset stays, unless they came in one message ([dating](../dating.md)).
A late change may still be of another device, whose clock agreed until the step. That is the same input, and the change is `unverified`.

**Tests.** `TestALateChangeFollowsItsGatewaysStep`, `TestAChangeInAFlushFollowsAClockThatWasPutRight` and `TestATimeThatTheInputCannotSettleIsMarked`.
