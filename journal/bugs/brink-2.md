# brink-2: a rule of silence unpacks a whole backlog, and an edge passes 4 GiB

**Found by** an independent test at the limits. Two turbines at 100 Hz sent nine minutes of backlog, under `read all sensors | group by turbine | alert if silent for 10s`, and an edge restarted. It took 4.4 to 5.4 GB. With more turbines, silences came minutes late.

**Causes.** A read with hearings asked for all that had *arrived* in its span and 20 s of margins, and unpacked that at 88 bytes a sample. A backlog arrives at up to twenty times the clock's pace. Nor could such a read use a chain that followed any break, since the entries before that might be heard in it.
And turns bound only how much computes: a read that waited for a disk or an edge kept its bytes, and the next began.

**Fix.** A read asks for the arrivals of its own span alone. The log abridges each of those to a sample a sensor as it loads them, and hearings are found apart from the samples (`edge/series/untimely.go`).
A fetch also waits for room, in the order of turns: 64 MB a core for each class (`edge/sched/room.go`). It asks by the catalogue's rate, and is charged more if its entries prove larger.

The same story now peaks at 1,440 MiB, with [brink-3](brink-3.md)'s fix. Without that it was 2,827.

**Tests.** `TestAFetchOfHearingsHoldsNoMoreOfABacklogThatCameTenTimesAsFast`, `TestAReadUnpacksNothingOfABacklogThatWasOnlyHeardInIt`, `TestAbridgedEntriesAreHeardAsWholeOnesAre`, and `TestAnEdgeThatTakesOverReadsNoMoreAtOnceThanItHasRoomFor`, which bounds a takeover's bytes.

**What failed.** An entry's header names only its kinds, so to learn its sensors its sections must still be gone through. With room to wait for, a review had its first turn long before its reads, and so took in nothing that was listed meanwhile. It now waits for room first.

**Left.** A feed that starts reads the last 30 s of arrivals whole, and takes no room. Nor does the answer to another edge's read, since two edges could then wait for each other.
