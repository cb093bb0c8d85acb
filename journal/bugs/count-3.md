# count-3: a small farm judges for minutes after 38 s with no quorum

**Found by** an independent test of the core.

**It showed** with 70 turbines on line protocol, 500 samples a second, three edges, eight rules of which six use switches, four imports and about 600 alerts. Two edges were off for 38 s.
The last alert came 46 s after their return, and 360 were still provisional after 55 s.

**State.** Open. With [K58](K58.md)'s changes it was 48 s, and 459. The profile is flat. Of 141 processor-seconds, the uplink's scheduler took 21, the collector 22, reads for other edges 17 and tasks' fetches 11.
The scheduler's share suggests work that grows with the number of open snapshots. That was not traced.

**Test.** `known/cases/trace/small_farm_judges_for_minutes.py` is expected to fail.
