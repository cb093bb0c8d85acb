# judge-6: A station with no feeder counts as part of feeder 1, and hides that feeder's silence

**Found by** an independent test of rules and trends.

**Steps** (`station_hides_a_silent_feeder.py`). Two feeders, and a met mast with no feeder in the layout. The rule is `read all sensors | group by feeder | alert if silent for 5s`. Each feeder's turbines stop in turn.

**Expected:** an alert for each feeder.

**Got:** one for feeder 2, and none for feeder 1. Coverage shows no doubt.

**Repeated:** 2 of 2. The control has no mast, and gets both.

**Cause.** `importer.station` (internal/catalog/station.go) sets `Feeder: 1`, and never reads the row's `feeder`. `layout.widen` (internal/rule/stage/layout.go) then groups it with those turbines.

**Elsewhere.** Any other test on such a group, `only farm 1 feeder 1`, and `snapshot ... from feeder`.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
