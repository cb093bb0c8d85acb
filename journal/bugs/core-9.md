# core-9: a partial record skips a number between neighbouring samples

**Found by** an independent test of the core.

**Cause,** from reading the code. Any listed span skips at least one number, also if no sample was due in it (`snapshot/assemble/number.go`).

**State.** Open. Dropping the `max(1, ...)` is not enough. Numbers are worked out at each read, while a saved revision stores its consumed ranges in those numbers.
So saved revisions would be renumbered under their ranges. A fix needs a mark on each new revision, which `Picture.Runs` and the deriver both follow.

**Test.** `known/cases/empty_gap_skips_a_number.py`, an expected failure.
