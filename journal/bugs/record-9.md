# record-9: a farm showed an old revision for good

**Found by** an independent check of a record of requests under load.

**It showed** when the farm's leader died as headquarters revised a complete record.

**Cause.** On connecting, a farm asked only about records that it had not seen complete.

**Fix.** Headquarters lists each farm's revised rows. A hello gets the verdicts of all that the farm remembers, at 9 bytes each. At first it got only those since its latest, which a wrong clock could defeat ([manual-1](manual-1.md)).

**Not taken.** A hello with every alert's revision is exact, but is 200 kB or more at each connection.

Rows that were revised before 0.3.0 are not in the list. So a farm's first connection on a new release goes through all its rows.

**Test.** `TestAFarmHearsOfARevisionThatItMissed`.
