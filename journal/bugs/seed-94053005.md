# seed-94053005: a slow sensor's records stay `not_dated` for minutes after a backlog

**Found by** a sweep of new seeds: 94053003 and 94053005, two of six in their range.

**How it showed.** Sensors of 0.1 Hz are sent every 3 s. Their gateway began with a backlog, and then was on time. Records of 80 s later were still partial, as `not_dated`.

**Cause.** A sensor is live once its lag has held to within half a second. This one's samples wait 0, 1 and 2 s in turn for their flush, so it meets its least lag only every 30 s. The proof gave up before the third meeting.

**Fix.** A lag may lie above the least by half the sensor's step, and 2 s at most (`steadyFrom`). Nothing changes at 1 Hz or more. A lag that falls still ends the proof, so a backlog is no sooner live.

**Test.** `TestASensorThatIsSlowerThanItsGatewayIsLiveAfterAFewSamples`, and the seed. The doubt had hidden [seed-94053003](seed-94053003.md).
