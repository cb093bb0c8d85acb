# check-4: across an import that changes a rate, records list gaps that never were

**Found by** an independent test of the fixes to imports.

**Cause,** from reading the code. A channel has one shape for all time, by which any span's holes are found (`edge/source/channel.go`).

**State.** Open.

**Test.** `known/cases/new_rate_blames_the_source.py`, an expected failure.
