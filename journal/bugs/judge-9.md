# judge-9: An imported row stays in place of a measured one, and `--remove` leaves none

**Found by** an independent test of rules and trends.

**Steps** (`imported_row_hides_measured.py`). Fill a gateway's outage with imported means. Then it sends its backlog, with a peak of 130 degrees in each period, and one bad sample in 600.

**Expected:** the measured rows.

**Got:** the imported rows stay, with no peak. After `--remove` those periods have no row, though the log has their samples.

**Repeated:** 2 of 2. The control imports nothing, and has 3 of 3.

**Cause.** `Importer.Value` (internal/trend/import.go) gives an import the count of a full period. `Maker.revise` (internal/edge/trending/publish.go) keeps whichever has the higher count. Nothing sums again after a removal.

**Elsewhere.** A sensor that is a little slower than declared always loses to an import.

**Open.** No fix is in force.
