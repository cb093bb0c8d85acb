# warden-8: a small request to remove alerts from a case took over a gigabyte

An independent test of the operator's tools found it, by naming one snapshot of 960 alerts 960 times.

**Cause.** Each id was looked up, and held against the limit, by itself.

**Fix.** An id counts once, and the alerts of all are counted together.

**Test.** `TestTheAlertsToRemoveFromACaseAreCountedTogether`.

**Cost.** None.
