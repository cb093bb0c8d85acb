# core-9: a partial record skips a number between neighbouring samples

**Found by** an independent test of the core.

**Cause,** from reading the code. Any listed span skips at least one number, also if no sample was due in it (`snapshot/assemble/number.go`).

**State.** Open.

**Test.** `known/cases/empty_gap_skips_a_number.py`, an expected failure.
