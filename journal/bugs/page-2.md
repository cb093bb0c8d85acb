# page-2: Fahrenheit limits become Celsius with no question

**Found by** an independent trial of the pages. Beside `warn if above 170°F`, `critical if above 185 degrees` meant 185 °C.

**Cause.** "Degrees" counted as the sensor's own unit. A bare limit was questioned only after a converted one, and only on the same value.

**Fix.** "Degrees" names no scale. In a range it takes the other end's. Any temperature with no scale is questioned if any other in the rule, before or after, is in another scale.
So is one that suits the sensor's usual range in Fahrenheit, a count's limit that no sensor reaches, and `1.025` where 1,025 is usual.

**Test.** `TestCases`, under "No scale of temperature is guessed".
