# view-2: nothing marks a farm where no rule can ring

A test of the pages of 0.5.0 in a browser found it. Another farm's alert hid the warning, and a farm whose rules were all shelved was "Watching".

**Cause.** The warning was only the empty list's text, and shelves were not counted.

**Fix.** The fleet's answer has `shelved_turbines`, and a rule's coverage `shelved`. The Alerts page has a tag for either, whatever it lists. A turbine's shelf doesn't quiet a rule that merges turbines, so that one still counts.

**Test.** In `pages/test/unsaid.test.js`, "a farm where nothing can ring is marked". `TestTheFleetSaysOnWhichTurbinesNothingCanRing`.
