# K84 and K86: the simulation excused any withdrawal or revision on a field switch or a wrong clock

**Found by** an independent review of the checks.

**Cause.** `canSurprise` asked only whether a sensor was ever a field switch, had a second run, or had a misdated backlog. `misdated` also let an earlier revision blame the source, and a complete record turn partial.

**Fix.** The checks now look for the sample that promises 4 and 8 name (`surprise_test.go`): a late change on a field protocol, or one of a second run, that bears on the alert or record and was acknowledged after the alert was raised.
A misdated backlog excuses none of these. That showed [K11](K11.md).

**What stays.** Such a backlog's alert is due only from the backlog's end, since the sample that gives its time is part of its input.
