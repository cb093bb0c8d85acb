# seed-93000813: a reboot's gap was listed as `not_dated`

**Found by** an independent test of the engine and its checks.

**It showed** for a gateway that rebooted, was on time for 7 s, and then stepped back an hour.

**Cause.** The reboot began a doubt, and the step joined it. Samples that had gone back were then thought to belong anywhere from the doubt's start.

**Fix.** They can only belong after what their source had sent on time before them, which the logs show (`roomAmong` in `edge/source/wentback.go`).

**Another of the kind.** In seed 946000034 a message of 5 s was resent to a new primary. Its first arrival, 1 ms after its own last stamp, counted as later than that stamp, so it passed for a step back. The comparison now allows for a timely delivery.

**Tests.** `TestSamplesThatGoBackDoNotBelongBeforeWhatCameOnTime`, and seed 946000034 in `once_failed.txt`.

**Its alerts were also 71 s late.** The disks were slow, so the farm paced the gateway, and a step of over ten minutes then had no answer for 100 s ([seed-64000146](seed-64000146.md)). Seed 71310121 is the same.

**That fix.** Stamps that go back from live ones get a first answer after 2 s, as after any step. It is proved only by 90 s of one lag, and taken back if that lag doesn't hold (`edge/dating/paced.go`).
Trusting it after the usual 10 s was not chosen: that would bring back [backlog-3](backlog-3.md) for a gateway that is live before it sends its backlog.

**Cost.** Such a backlog, if read at the clock's pace, can have provisional alerts that are withdrawn.

**Its tests.** `TestAPacedStepBackGetsAFirstAnswerThatOnlyItsLagCanProve`, both seeds, and `TestASlowClockIsPutRightOnSlowDisks`, which has lost its extra 100 s.
