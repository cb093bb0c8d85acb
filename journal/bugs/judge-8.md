# judge-8: a power curve on trends is blind with two anemometers

**Found by** an independent test of rules and trends. A turbine gave a third of its curve, and nothing rang.

**Cause.** The winds were paired with the power as second sensors, and lists of different lengths were dropped.

**Fix.** The curve is read at the mean of a turbine's winds. Other lists of different lengths pair by number, as on samples.

**Test.** `TestStationsAndSeveralAnemometers`.

**Cost.** None. One anemometer gives the same bits as before.
