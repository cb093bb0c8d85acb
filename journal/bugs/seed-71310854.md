# seed-71310854: a fast clock stayed in doubt for ten minutes

**Found by** a sweep of the simulation. Seed 71310767 is the same.

**It showed** as alerts that named a moment of input as missing, though all had come. They were provisional for minutes first, and the logs were read every 1.5 s.

**Cause.** A fast clock's backlog shows more and more of its error, so the ledger had several offsets. A watch that began among them kept an earlier one, which fitted within 2 s. Takers gave the last, so each new sample seemed to need a move.

**Fix.** A watch asks for no other offset if the one given fits as well (`edge/dating/dispute.go`).

**Another of the kind.** In seed 71310056 an edge restarted 20 s after a step back. Its watch had not seen the step, and took the lag for a delay. So a look now has the last word over any watch:
one that finds nothing to change, 30 s after the watch was sure, ends the doubt. A timer alone would also have ended doubts that only wait for a quorum.

**Tests.** `TestADoubtEndsThoughTwoOffsetsFitItsClock`, `TestADoubtEndsIfItsWatchHasMissedTheStep`, and the three seeds.
