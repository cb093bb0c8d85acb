# check-16: a fast clock that is set back part of the way gets its old offset again

**Found by** an independent test of the fix of [conn-8](conn-8.md). True alerts were withdrawn, and confirmed up to 26 s too early. Release 0.2.0 has the false times too, and for good.

**Cause.** Dating again sorted by source time, so the samples on both sides of the step looked like one run, and those from before it disproved the new offset.

**Fix.** The ledger's clock now says when the step came (`Since`), and samples are dated again era by era, by their arrival (`records/eras.go`, `series/setback.go`).
The 2 s of samples that it takes to see the step move to the new offset, and so do changes that came meanwhile. A later change takes the offset of the periodic sensors that shared its old one.

**Also found.** A gateway that moved to another edge with the step kept the old offset for good, since only the first edge knew that its times had gone back. The taker now looks in the logs (`field/overlap.go`).

**A wrong guess.** We first took "the logs have later times" for proof. Seed 1300089 has a gateway that sends each flush newest first, at a new edge for each message, and one edge saw only the older halves, at a steady pace.
A step back now also needs that nothing newer has come since, at any edge.

**Cost.** One or two reads of the farm's logs, of up to 0.5 s together, when a fast clock's samples begin to come steadily over 2 s late.

**Tests.** `setback_test.go`, in `internal/edge/ingest/field`.
