# caveat-13: A total of totals shows a false drop as one member leaves and another returns, and a clear under 3 s can end an alert whose probe fell silent

**Found by** an independent test of the manual's stated limits.

A total of totals gives a drop of 2,800 kW when one turbine leaves as another returns. It was still provisional 30 s later. One total raises none. Cause: `newTurnover` (internal/rule/stage/turnover.go).
With `rolling max 1s` and `clear after 1s`, a hot probe that falls silent clears its critical alert, and rings again on its return. Cause: a member is missing only once it is stale (docs/stages.md).

**Open.** No fix has been tried.
