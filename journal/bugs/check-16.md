# check-16: a fast clock that is set back part of the way gets its old offset again

**Found by** an independent test of the fix of [conn-8](conn-8.md). True alerts were withdrawn, and confirmed up to 26 s too early. Release 0.2.0 has the false times too, and for good.

**Cause,** from reading the code. Dating again sorts by source time, so the samples on both sides of the step look like one run (`edge/series/redate.go`).

**State.** Open.

**Test.** `known/cases/clock_set_back_part_way.py`, an expected failure.
