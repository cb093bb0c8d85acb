# crack-2: a switch that got a new id outlives its node and its edge

**Found by** an independent test of the latest fixes.

**How it showed.** After an import, an edge and its Sparkplug node died together. The value stayed known: no silence rang, and a gated alert was confirmed.

**Cause.** The fix of [plug-3](plug-3.md) left out the birth's word, since the heir's primary would have passed for its taker.

**Fix.** Inherited notices name the process that first logged them.

**Test.** `TestAnInheritedValueEndsWithTheEdgeThatHasItsConnection`.

**Cost.** A new notice in the log.
