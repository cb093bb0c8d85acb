# K12: a record that is saved while a backlog is dated again has samples twice

**Found by** reading the code. The simulation showed it later, when a fast clock was put right.

**Cause.** A move is logged in pieces, the new copies first, and a snapshot could take a span in between.

**Fix.** Any copy or void begins the wait of [K11](K11.md), or prolongs it. The ledger hears of that in the same report as of the late span, so no snapshot asks for the half-moved edition.
The 2 s of samples that move after a step back are held from their arrival.

**Fix of the rest.** That wait ran out after 5 s, as when the moving edge died. A move is now announced in the ledger before its first copy, and snapshots wait until a primary has ended it. A record that falls due says `not_arrived`.

**Test.** `TestSnapshotsWaitForAMoveThatStopsHalfWay`.
