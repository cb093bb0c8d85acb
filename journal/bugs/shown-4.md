# shown-4: a silence's page plots a temperature in seconds

**Found by** an independent trial of the pages and clients.

**It showed** as "alert above 95 s", and as inputs of several units under the first one's.

**Cause.** The plots took the alert's unit, and the first input's.

**Fix.** The tested value has its own unit, and the inputs get one plot for each unit.

**Test.** "each plot of a trigger has its own unit", in the browser.
