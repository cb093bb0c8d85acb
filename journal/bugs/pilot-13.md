# pilot-13: the grid report can't read steady report-on-change values

An independent trial of a pilot site on real processes found it. A complete snapshot of a dip and a trip gave "not known".

**Cause.** The value from before the window was dropped, and samples were counted, not their time.

**Fix.** Everything is measured on the stretches for which values stood.

**Test.** `TestATripTakesTenKnownSecondsAtTheEvent`.
