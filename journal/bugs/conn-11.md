# conn-11: `replay` misreads five ordinary recordings

**Found by** an independent test of the clients and connectors.

**Cause,** from reading the code. It guesses a rate from the first rows, compares units by their spelling, takes an unknown unit of time for seconds, and never considers a two-digit year first.

**State.** Open.

**Test.** `known/cases/replay_misreads.py`, an expected failure.
