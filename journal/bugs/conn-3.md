# conn-3: `except farm 1 feeder 2 turbine 5` leaves out the whole feeder

**Found by** an independent test of the clients and connectors. The rule was `ok`, and missed the feeder's other turbines.

**Cause.** Places add up, with or without a comma, though `farm 1 turbine 5` narrows.

**Fix.** Two places that overlap, with nothing between them, are questioned. Narrowing them silently would have changed what existing rules mean.

**Test.** `TestCases`, under "One place after another".
