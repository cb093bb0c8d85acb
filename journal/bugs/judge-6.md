# judge-6: a station counts as part of feeder 1, and hides its outage

**Found by** an independent test of rules and trends. With a met mast in the layout, `group by feeder | alert if silent` never rang for feeder 1.

**Cause.** The importer gave every station feeder 1, unless its row had another.

**Fix.** Such a station has feeder 0. A rule that groups by feeder doesn't watch it, and the checker says so. A stored catalogue can't be mended unasked, since a station may truly be on feeder 1.

**Test.** `TestAStationIsOnlyOnTheFeederThatTheLayoutGivesIt`.

**Cost.** The layout must be imported once more. Release 0.4.0 doesn't open an export whose catalogue has such a station.
