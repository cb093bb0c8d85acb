# check-34: `replay` still misreads two recordings

**Found by** an independent test of the fix of [conn-11](conn-11.md).

**Cause,** from reading the code. The unit in `Time/ms` is not seen, and the members of a set share one rate, so a slower one goes stale.

**State.** Open.

**Test.** `known/cases/replay_still_guesses.py`, an expected failure.
