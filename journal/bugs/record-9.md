# record-9: a farm showed an old revision for good

**Found by** an independent check of a record of requests under load.

**It showed** when the farm's leader died as headquarters revised a complete record.

**Cause.** On connecting, a farm asked only about records that it had not seen complete.

**Fix.** Headquarters lists each farm's revised rows. A hello gives the time of the latest record that the farm has heard of, and gets the verdicts since ten minutes before that.

**Not taken.** A hello with every alert's revision is exact, but is 200 kB or more at each connection.

**Left.** Rows that were revised before the upgrade are not in the list.

**Test.** `TestAFarmHearsOfARevisionThatItMissed`.
