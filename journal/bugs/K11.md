# K11: re-dating a fast clock's backlog withdraws confirmed alerts

**Found by** the simulation, and shown on real processes by an independent check of clients' records.

**Cause.** A backlog from a clock that is not yet known to be fast is judged at its own times, and confirmed. A later sample proves the clock fast, and the backlog moves (`edge/source/redate.go`).

**State.** Open, and not tried.

**Test.** `known/cases/k11_backlog_of_fast_clock_withdraws.py`, an expected failure.
