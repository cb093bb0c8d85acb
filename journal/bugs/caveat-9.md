# caveat-9: An import that only moves a sensor's component blinds a batch gateway's sensor

**Found by** an independent test of the manual's stated limits.

The Go client runs on with a warning each 10 s, and its alert is missed. Line protocol's is raised. Coverage says "no data is arriving", though it is.
Cause: `checker.check` (internal/edge/ingest/check.go) drops runs under the old id.

**Open.** No fix is in force.
