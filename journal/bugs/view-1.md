# view-1: a turbine that no rule covers shows as watched

A test of the pages of 0.5.0 in a browser found it. With one rule for one of its turbines, a farm had "Watching: Yes", and the alerts gave an all-clear beside a gearbox at 115 °C.

**Cause.** `no_rule` was of whole farms.

**Fix.** The fleet's answer has `uncovered_turbines`. A rule that a farm in touch has not taken covers nothing there. Fleet, Alerts, `windsnap fleet` and an empty `windsnap alerts` name them. `alerting` stays `yes`, for the reasons in [screen-23](screen-23.md). Stations are not listed, since many are there only for other rules to go by.

**Test.** In `pages/test/unsaid.test.js`, "a turbine that no rule covers is not called watched". `TestTheFleetSaysOnWhichTurbinesNothingCanRing` and `TestARuleThatAFarmHasNotTakenCoversNothingThere`.
