# peers-5: a part that was cut short spoiled every later backup

**Found by** an independent test against stand-ins for buckets.

**It showed** when the bucket listed a part with the size 0. Later backups showed as good, and a restore lacked its trends.

**Cause.** A part was taken as stored by its name alone.

**Fix.** A backup has its parts' sizes. One that is listed with another, or that no readable backup names, is read, and sent again if it is damaged.

**Test.** `TestAPartThatTheBucketHasCutShortIsSentAgain` in `internal/hq/backup`.

**Not chosen.** Reading all the parts of 0.4.0, whose sizes nobody noted, would hold up the first backup after an upgrade for as long as a restore takes. They count unless they are empty.
