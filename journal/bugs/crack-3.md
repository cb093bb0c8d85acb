# crack-3: a slow gate dates a clear by hand into a fault that has ended

**Found by** an independent test of the latest fixes.

**How it showed.** The oil's clock was right, and the gate's 30 s slow. The clear was dated 30 s early, and the same fault rang again.

**Cause.** The fix of [trace-3](trace-3.md) took the longest lag of any input.

**Fix.** It takes the least lag of the sensors that make the alert's value, since faults are dated by those.

**Test.** `TestASlowGateBackdatesNoClearByHand`.

**Cost.** None.
