# shared-by-order: a feed serves a switch's value that the log calls unknown

**Found by** story 520 of `TestAParkedFrontierGivesWhatTheLogHas`, in which a hole began 1 ms late. The feed had served the value, marked as unsure, for 1.3 s. The faulty line is in 0.5.0 too.

**Cause.** A sensor notes the origin of its first report, to tell whether another reports it too. The zero origin stood for "none yet", but is also that of a change that names no gateway.
So a sensor was shared if a named gateway came first, and not if it came last. Forgetting puts the reports in another order, so the feed lost the one that showed a gateway to have passed over a change. That gateway then counted as a witness.
Line protocol and MQTT name the gateway of every change today, so on those it takes a value that an early release stored. Neither parking nor still switches had any part in it.

**Change.** The sensor notes apart whether it has had a report.

**Test.** `TestASensorIsSharedWhicheverOriginReportsFirst` in `edge/lastvalue`, and the story, which now always runs.
