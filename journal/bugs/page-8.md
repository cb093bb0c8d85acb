# page-8: three false all-clears

**Found by** an independent test of the pages in Chromium: an address with `+05:30` in it matched no alert, as did another farm's number at a farm. A rule tried on the past gave 0 alerts for a fault that lasted throughout. Sensors showed no problem for 15 s after the gateways stopped.

**Cause.** The page filtered the API's answer again, and read the address more strictly than the API. A trial on the past left out what its warm-up raised. A sensor counted as sound if it had any sample in 15 s, and the count was worded as of now.

**Fix.** The page reads an address as the API does, and says when it knows nothing of a farm. A trial counts the alerts that were active at its start apart. A sensor with nothing for 4 s, and for three intervals, says so, by the farm's clock. The count has its time, and is marked once it is old. A gateway that sends less often than every 4 s is now remarked on between its messages.

**Test.** `TestAFaultFromBeforeTheSpanIsToldOf`, `TestASensorThatHasJustStoppedHasAProblem`, and three tests in `pages/test/truth.test.js`.
