# seed-93000813: a reboot's gap was listed as `not_dated`

**Found by** an independent test of the engine and its checks.

**It showed** for a gateway that rebooted, was on time for 7 s, and then stepped back an hour.

**Cause.** The reboot began a doubt, and the step joined it. Samples that had gone back were then thought to belong anywhere from the doubt's start.

**Fix.** They can only belong after what their source had sent on time before them, which the logs show (`roomAmong` in `edge/source/wentback.go`).

**Another of the kind.** In seed 946000034 a message of 5 s was resent to a new primary. Its first arrival, 1 ms after its own last stamp, counted as later than that stamp, so it passed for a step back. The comparison now allows for a timely delivery.

**Tests.** `TestSamplesThatGoBackDoNotBelongBeforeWhatCameOnTime`, and seed 946000034 in `once_failed.txt`.
Seed 93000813 has true reasons now. It still shows an alert 71 s late, 19 s after that step, as it did before. That is not diagnosed, and the seed stays an expected failure for it.
