# caveat-24: An import that adds one OPC UA node loses up to 0.55 s of the others

**Found by** an independent test of the manual's stated limits.

The gap's words blame the source or its gateway. Cause: `Readers.dropOutdated` (internal/edge/ingest/direct/readers.go) runs on both edges at once.

**Open.** No fix is in force.
