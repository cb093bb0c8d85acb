# final-3: a confirmed silence is withdrawn, and raised again, when its backlog comes

**Found by** an independent check of the promises under load, on real processes.

**It showed** when batch gateways fell silent just as their edge lost its power, and another edge was cut off 2.8 s later. On that one's return their `silent` alerts were confirmed with no `without`. When the backlogs came, 8 of about 50 were withdrawn and raised 0.1 to 1 s later.

**Cause.** From reading only: the last batches are on the cut-off edge alone, which had reported them before its cut. `unheard` in `internal/edge/flow/absent.go` confirms once every edge has accounted for that time, without a new read of that edge's log. It is a remainder of [K26](K26.md).

**State.** Open, and no fix has been tried.

**Test.** `known/cases/confirmed_silence_moves_when_its_backlog_comes.py`, an expected failure. It is a race in real time, so it is in the slow group.
