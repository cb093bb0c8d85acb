# silence-twice: a true silence is withdrawn, and raised again one tick later

**Found by** `TestAnEdgeThatHearsNoGatewaySaysThatItJudgesNoSilence`, in 6 of 152 runs. Two of three edges die at 5 s and return at 45 s, and the gateways stop from 6 to 41 s.

**How it showed.** One turbine's alert, dated 14.9 s, was raised at 45.2 s and withdrawn. Another, dated 15.0 s, was raised at 45.3 s and confirmed. The alerts that stand are right, and no check of a promise failed. But people are told twice.

**Cause.** The alert was committed as soon as two edges had a quorum. The third joined 0.1 s later with one more hearing, and an id includes its alert's time.

**Fix.** For 1.5 s after a quorum's return, a new silence waits for the edges that have yet to report.

**Left.** An edge that returns later can still move a provisional silence, as any late input can (seed 68000664). To wait for it would make every silence late while an edge is down.

**Test.** `TestAnEdgeThatHearsNoGatewaySaysThatItJudgesNoSilence`, which allows no withdrawn alert. It passed 50 runs of 50.
