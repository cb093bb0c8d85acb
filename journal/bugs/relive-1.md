# relive-1: buffered changes backdate a will

**Found by** an independent test of an attempt at [keep-3](keep-3.md), which caused it.

**It showed** with right clocks. A gateway flushed every 10 s, and its switch twice changed 8 s before a flush. Its JSON will was dated 8 s early, and a true, confirmed, gated alert was withdrawn.

**Cause.** Two changes with the same lag were taken for a slow clock, and the will was dated by that.

**Fix.** No lag is measured. A will has the farm's time of its connection's end, unless the same client has already reported on a later connection (`lastvalue/will.go`).

**Cost.** keep-3 is open again.

**Tests.** `TestChangesThatWereBufferedDoNotBackdateAWill` and `TestNoStampsMoveAWill`, in `internal/edge/ingest/mqtt`.
