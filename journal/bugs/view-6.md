# view-6: a hole in the trends raises an alert two weeks later

**Found by** an independent trial in a browser.

**Cause.** Half a day's mean was held against the peers' whole days.

**Fix.** The window is first moved by what its hole would do to the other turbines' median. See [like-with-like.md](../like-with-like.md).

**Test.** `TestAHoleInADailySwingIsNoFaultAndHidesNone`.

**A second reader** found the power curve mended for holes in the power, and not in the wind: a turbine on its curve read -30%. Each now leaves out the periods that the other lacks (`TestAHoleInTheWindIsNoFaultAndHidesNone`).
