# judge-2: A catalogue import takes away all of a sensor's trends

**Found by** an independent test of rules and trends.

**Steps** (`import_loses_a_sensors_trends.py`). HQ has two days of trends. Import the sensor sheet with `oil temp` under another component, and with two bearing temps in place of three. Names, tags and units stay.

**Expected:** the trends of `oil temp` and `bearing temp 1` are still there, or the import is refused.

**Got:** 0 of 576 rows, by name, tag or component. The import's answer says "new id" and "restart any batch gateway", and nothing of trends. No page of the manual does either.
Importing the old sheet again brings back only half: the set that shrank never gets its past again. So two years of history go with one dead probe. Rules on trends have nothing to read until their windows fill, which can be weeks.

**Repeated:** 3 of 3. The control changes only the ranges, and keeps 576.

**Cause.** Rows are stored by kind id. `Server.sensors` (internal/web/trends/trends.go) finds only the ids in use, and `input.read` (internal/rule/ontrends/input.go) only the plan's. Neither follows a sensor's earlier ids.

**Elsewhere.** A change of `on change` or of the unit gives a new id too. `Server.queries` also leaves out a turbine that the layout has dropped. The Trends page and a snapshot's 30-day strip were not tried.

**Open.** No fix is in force.
