# judge-3: a rule on trends that goes by a station never alerts

**Found by** an independent test of rules and trends. The rule was accepted, and its coverage said that it had too few values.

**Cause.** `input.read` looked for the station's sensor on each watched turbine.

**Fix.** It reads the rows of the place that each turbine goes by, as the live steps do. `Values` counts them too.

**Test.** `TestStationsAndSeveralAnemometers`.

**Cost.** A station's values count once for each turbine towards a rule's 8 million.
