# core-5: `for` on a report-on-change sensor is looked at only on whole seconds

**Found by** an independent test of the core. A pulse of 1.7 s missed `for 1s`.

**Cause,** from reading the code. A hold is tested at samples and restatements, and the change that ends it doesn't ask whether it had run out (`rule/stage/limit.go`).

**State.** Open. The likely fix is to judge a report-on-change value once more at the instant when its hold runs out, as if restated then.
That puts an alert at a time with no sample. So the check of an alert's value against its record, the order of a group's events, the passing over of steady time,
and the oracles must all change with it. It needs a new field of the plan, so that a review of older input finds the alerts that were raised.

**Test.** `known/cases/hold_on_a_switch_misses_the_last_second.py`, an expected failure.
