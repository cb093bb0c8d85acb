# caveat-3: A record is complete without a change that its gateway declared lost

**Found by** an independent test of the manual's stated limits.

A batch gateway skips a number, as docs/ingest.md says. The lost change is 0.3 s before the window's end, and the next number comes 0.4 s after it. The record is complete, with the door shut and no mark.
With irregular times, a skipped first or last sample gives `complete` with `checked_by_timing`. In mid-window, all three give `sequence_gap`.
Cause: `checker.holes` (internal/snapshot/assemble/check.go) never gets the number beyond an end, and `silenceNotes` (internal/edge/source/sparse.go) notes no such jump.

**Open.** No fix is in force.
