# hinge-5: a case's export gives two sensors one name

**Found by** an independent test of the fix for [engineer-2](engineer-2.md). It was so before that too.

**How it shows.** A set of two bearings gains a third and loses its first, between a case's alerts. The export's trends and plots then have two sensors called `bearing temp 2`.

**Cause.** `trendsOf` names each sensor by the first of the alerts' catalogues that has it, and doesn't look whether that name is taken.

**Fix.** A name that is taken gets the sensor's tag, as in `bearing temp 2 (B3)`, or else the catalogue's version.

**Test.** `TestACaseGivesNoTwoSensorsOneName`. The finder's story passes on real processes.
