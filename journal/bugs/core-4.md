# core-4: a rolling step forgets report-on-change values that are in force

**Found by** an independent test of the core. A `rolling max` was cleared with a bearing steady at 120 °C.

**Cause,** from reading the code. A restatement is not counted, and the latest values stand in only if the whole group's window is empty (`rule/stage/rolling.go`).

**State.** Open.

**Test.** `known/cases/rolling_forgets_values_in_force.py`, an expected failure.
