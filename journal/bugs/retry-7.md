# retry-7: a late change doesn't follow a step that its gateway's periodic samples prove

**Found by** an independent test of the fix of [K11](K11.md), on real processes.

**It shows** in two ways. In a backlog after a step of 10 s forward, the periodic samples move, and a change among them stays 10 s late, with its confirmed alert.
And with a flush every 5 s, a change that comes 13 s after a 20 s fast clock was put right is dated 20 s early.

**Cause,** by reading. The correction moves only sensors that have had an offset of their own, and a change that comes late proves none. `sharedStep` refuses a change that is over 2 s late, unless the old clock can't have given its time.

**State.** Open, and not tried. Unlike [K32](K32.md), the evidence exists. A fix must know that the change has the same clock as those samples, which a gateway that relays several devices doesn't promise.

**Test.** `TestKnownALateChangeFollowsItsGatewaysStep`, an expected failure for the first way.
