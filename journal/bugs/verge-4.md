# verge-4: the edge that carried a farm alone is left out when the others return

**Found by** two runs for [verge-1](verge-1.md), in which two of three edges were away for 40 and 60 s.

**How it showed.** In the run whose logs were kept, the survivor was dropped as slow 1.7 s after their return, for 33 s. In the other it stayed out to the end, and 19 alerts were withdrawn meanwhile.

**Cause.** A slow edge is done without, since all that is kept is on two disks. That is not so of one that has been alone. It probably seemed slow because its processor time fell as its lanes left.

**Fix.** An edge's status says that it has entries on one disk. It then gives up its work, but stays in the view. Its census copies them at 16 MB/s, since 4 is less than a full-size farm makes.

**Tests.** `presence/testdata/slow_survivor.txt` and `keep/lone_test.go`. The case was not run again on real processes.

**Cost.** Reads wait for such an edge though it crawls, until the census has finished.
