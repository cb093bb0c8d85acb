# slow-hold: a ten-minute sensor with jitter never met a `for` on trends

**Found by** an independent test of the clients, connectors and pages, by reading. A test of the rule alone showed it.

**Cause.** Two samples can fall on either side of a period. That one has no value, which began the count again.

**Fix.** For a sensor whose value lasts for ten minutes, counts go on through one empty period. Nothing is raised or cleared in it.

**Test.** `TestAHoldGoesOnThroughAPeriodThatASlowSensorSkips`.

**Cost.** Rows don't tell that from one sample that was lost, so a hold goes on through that too. So it does if a fast sensor of the same rule lacks one period.
