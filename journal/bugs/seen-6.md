# seen-6: a limit in Fahrenheit started with no question, and an offer invented a number

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** with `above 185` on bearings that run from 10 to 90 °C. For `above 203 | clear below 194`, the offer cleared at 85 °C.

**Cause.** The question came only if the Fahrenheit reading was above the usual range, and 185 °F is 85 °C. An offer was finished with whatever the next refusal suggested.

**Fix.** It asks from the top quarter of the usual range. A bare clearing level is offered its test's unit, and an example number is never put into another problem's offer.

**Test.** The last cases of `rule/lang/testdata/cases.txt`.
