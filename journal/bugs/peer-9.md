# peer-9: a polled switch made records partial

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** as `sequence_gap` at each change of a switch that a Go gateway added again at every poll, with the time of its last change.

**Cause.** Each refused repeat skipped a number, as a lost sample does.

**Fix.** A repeat of the last sample has no number.

**Test.** `TestAPolledValueSkipsNoNumber`.
