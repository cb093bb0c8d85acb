# core-5: `for` on a report-on-change sensor is looked at only on whole seconds

**Found by** an independent test of the core. A pulse of 1.7 s missed `for 1s`.

**Cause,** from reading the code. A hold is tested at samples and restatements, and the change that ends it doesn't ask whether it had run out (`rule/stage/limit.go`).

**State.** Open.

**Test.** `known/cases/hold_on_a_switch_misses_the_last_second.py`, an expected failure.
