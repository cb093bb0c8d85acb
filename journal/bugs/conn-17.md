# conn-17: after a gap, exports lose a report-on-change value

**Found by** an independent test of the clients and connectors.

**Cause,** from reading the code. Every restatement is passed over, also the first after a gap (`export/sheet.go`).

**State.** Open.

**Test.** `known/cases/export_loses_value_after_gap.py`, an expected failure.
