# bare-read: a test of bare reads failed 9 of 100 runs

**Found by** CI.

**How it showed.** `TestABareReadGivesAllButTheData` said "no data was damaged".

**Cause.** The test appends each second, and the log looks each second for a file to close. So the first file has 10 or 11 frames, by which comes first. The test damaged ten evenly spaced places, which could all be in the heads of frames. The log was right.

**Fix.** It damages 100 places, the ten among them.

**Test.** It passed 200 of 200 runs.
