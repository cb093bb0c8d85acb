# core-8: an alert says that input did not come, after it has

**Found by** an independent test of the core.

**Cause,** from reading the code. A review stops one warm-up after the late span, and a hole can bear on a later alert than that (`edge/flow/review.go`).

**State.** Open.

**Test.** `known/cases/alert_still_names_input_that_came.py`, an expected failure.
