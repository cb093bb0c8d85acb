# engineer-12: a case of one feeder took in another's alerts

An independent test of a reliability engineer's work with 0.6.0 found it.

**Cause.** A case stored only the turbine and rule of an alert.

**Fix.** It stores the feeder too. An alert that was added under 0.6.0 has none until it is added again after removal.

**Test.** `TestACaseOfOneFeederTakesInNoOthers`.
