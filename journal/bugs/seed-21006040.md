# seed-21006040: a record blames a disk for samples that were never acknowledged

**Found by** a sweep of new seeds.

**It shows** thus. Two records list 16.7 s of a sensor as `disk_failed`, and no sample of that span was ever acknowledged.

**Cause.** That of [copies-5](copies-5.md). One log lost a second, which another still had. A new disk then made that loss final, and it lasted to the next carry.

**Test.** The seed, in `once_failed.txt`.

**Left.** In a new order of goroutines, the seed lists a switch as `disk_failed` from -14 s to 2 s, where it sent nothing. That is not diagnosed, and the seed is an expected failure again.
