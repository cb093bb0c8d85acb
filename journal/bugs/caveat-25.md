# caveat-25: With `on change` left empty for a node whose server sends only changes, a steady value misses its `for` alert and raises a false silence

**Found by** an independent test of the manual's stated limits.

Only with a sheet written by hand: `catalog browse` drafts `on change`. The import does not refuse it.

**Open.** No time. A default of `on change` would hide periodic sensors' true silences; reading a quiet node and dating it by ServerTimestamp is untried.
