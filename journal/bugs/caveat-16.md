# caveat-16: An expired key that was replaced twice renews, and HQ takes it for the farm

**Found by** an independent test of the manual's stated limits.

Cause: `registrar.renew` (internal/web/enrolment/registrar.go) keeps no latest key for a name.

**Open.** No fix has been tried.
