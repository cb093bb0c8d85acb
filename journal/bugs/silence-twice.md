# silence-twice: a true silence is withdrawn, and raised again one tick later

**Found by** `TestAnEdgeThatHearsNoGatewaySaysThatItJudgesNoSilence`, in 6 of 152 runs. Two of three edges die at 5 s and return at 45 s, and the gateways stop from 6 to 41 s.

**How it showed.** One turbine's alert, dated 14.9 s, was raised at 45.2 s and withdrawn. Another, dated 15.0 s, was raised at 45.3 s and confirmed. The alerts that stand are right, and no check of a promise failed. But people are told twice.

**Cause.** Not traced. A guess: the returning edge first judges without the batch that was on its way as it died.

**Test.** `TestKnownASilenceIsRaisedOnce` is the whole story, with every check. The ordinary test plays it too, without the check that no alert is withdrawn.
