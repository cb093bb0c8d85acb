# socket-4: a try on trends dropped a gate's `for`, unsaid

**Found by** an independent test of the clients, connectors and pages.

**How it showed.** A rule with `only while producing for 30 min` "would have raised 30 alerts" last month, where it would have raised none.

**Cause.** The checker refused that `for` on trends by itself. The list that tries and `replay --trends` go by lacked it.

**Fix.** `NeedsSamples` has it, so both refuse it, as the manual says.

**Test.** `TestTryingOnTrendsSaysWhatTheyHide`.
