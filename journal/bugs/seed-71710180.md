# seed-71710180: an alert on old stamps is confirmed, and then withdrawn, when edges fail

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A gateway reboots with its clock 40 s slow. Within 6 s one edge's disk is slow and the two others stop. An alert at the stamps' time is provisional, then confirmed with no `without`, and then withdrawn.

**Cause.** The samples had moved, and the review found no alert. But the rule also tests `silent`, and an edge that was away might have heard the source then.
The review took that hole for lost input, and so kept the alert as given. Only silences name such a hole or wait for it, so the alert was then confirmed.

**Fix.** One test says whether a hole can hide an alert's cause, for both (`flow/holes.go`). `TestAnAlertOnValuesIsWithdrawnThoughArrivalsAreOutOfReach` failed before.

The seed is still late. Its next alert waits for the step back to be shown ([clock-11](clock-11.md)), and then for the quorum that a move needs.
