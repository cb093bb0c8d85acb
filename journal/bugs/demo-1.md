# demo-1: the demo never starts

**Found by** the end-to-end tests: `windsnap demo`, and the scenarios `site` and `blackout`, waited for headquarters to take their catalogue.

**Cause.** A kind's id had been made to keep its "on change". These fleets declare some reference kinds as reporting on change, so their first catalogue didn't follow the one that headquarters starts with.

**Fix.** That catalogue has no farm, so nothing was sent or stored under it. Its successor alone may change which kinds report on change.

**Test.** `TestOnlyTheFirstCatalogueMayChangeWhichKindsReportOnChange`, and `TestDemo`.
