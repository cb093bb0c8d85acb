# seed-21006040: a record blames a disk for samples that were never acknowledged

**Found by** a sweep of new seeds.

**It shows** thus. Two records list 16.7 s of a sensor as `disk_failed`, and no sample of that span was ever acknowledged. It may be what is left of [copies-5](copies-5.md). It fails at ed4d375 too.

**State.** Open. It is not diagnosed, and no fix has been tried.

**Test.** The seed, an expected failure.
