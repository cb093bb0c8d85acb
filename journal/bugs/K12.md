# K12: a record that is saved while a backlog is dated again has samples twice

**Found by** reading the code.

**Cause.** A move is logged in pieces, the new copies first, and a snapshot could take a span in between.

**Fix.** Snapshots wait while copies and voids arrive, with the same limits as in [K11](K11.md). Beyond those, and for the 2 s of samples that move after a step back, the next revision still has to mend it.

**Test.** `TestFastClockIsFirstSeenInABacklog` wants no complete record revised. No test stops a move half way.
