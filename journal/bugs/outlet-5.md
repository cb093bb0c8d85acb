# outlet-5: the command line read `30 mins` as 30 milliseconds

**Found by** an independent test of the outputs.

**It showed** as a search that found no alert, a snapshot by hand of the wrong time, and a shelf that ended at once.

**Cause.** `min` was replaced by `m` wherever it stood, which left `30ms`. Spaces were dropped too, so `1 30m` was 130 minutes.

**Fix.** A length must be numbers, each with one word after it. Only a whole word is taken for a unit, and the usual spellings of each are known.

**Test.** `TestALengthOfTimeIsReadRightlyOrRefused`. The script that found it passes.
